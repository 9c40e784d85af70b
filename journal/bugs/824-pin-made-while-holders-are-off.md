# 824: A pin that was made while its checkpoint's holders were off gave that checkpoint up

**Cause.** It counted only the records of machines that were up. Without one it held no input before its span, so the record was of no use when they returned.

**Fix.** While a machine is away, such a pin holds the input from the record that there should be, and from the retained checkpoint of [822](822-pin-keeps-no-checkpoint.md). It takes the record when that turns up.

**Test.** `tests/system/archives/pin_keeps_a_checkpoint_that_is_only_away.py`, which was seen to fail before.

**Cost.** It holds more input until then.

**Found by** an independent tester of the operator's tools.
