# 822: With a large state, a pin did not keep the checkpoint before its span

The audits' checkpoints were further apart than `--retain` reached. The span could be exported when it was pinned, and never again once trimming had passed.

**Cause.** A pin knew only the records of stretches, and not the run's own retained checkpoints.

**Fix.** A pin that has no record holds the input from the retained checkpoint before its span (`RunSteering::fallback_for`), and that checkpoint stays retained while the pin does.

**Test.** `tests/system/archives/pin_keeps_a_large_states_checkpoint.py`, which was seen to fail before.

**Cost.** Such a pin keeps one checkpoint, and more input. Its span is audited by way of an export: an audit in place still needs a record, with or without a pin.

**Found by** an independent tester of the operator's tools.
