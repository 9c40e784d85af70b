# 823: `export --from` refused a span that had a checkpoint, because of its own pin

**Cause.** It took no checkpoint from before what its pin held, and as in [822](822-pin-keeps-no-checkpoint.md) that held none.

**Fix.** That of 822. And a run that has ended trims nothing, so there the pin sets no limit.

**Test.** `tests/system/archives/export_finds_its_checkpoint_under_its_own_pin.py`, which was seen to fail before.

**Found by** an independent tester of the operator's tools.
