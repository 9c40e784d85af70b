# 4625: Spectra of a lower sideband were mirrored

**Symptom.** `--sideband lower` conjugated the values of a `--channelised` feed, and left their order.

**Cause.** Turning over is right only for voltages.

**Fix.** It is refused for spectra, and so is `--band-edge`. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/system/packets/boards_test.py`, the two tests of refusals.

**Found by** a trial.
