# 996: A fork took along a pin on rounds that were still to come, and the run trimmed them

The pin was made on a rack that had been recovered alone. The rest had trimmed its checkpoint, so the rack's version became a fork when they returned.

**Cause.** A run took none of a fork's pins.

**Fix.** It takes those that it did not know of, if the fork had not got to their rounds and it has not trimmed them. They stay in the fork too.

**Test.** `tests/system/recovery/pin_on_later_rounds_outlasts_a_fork.py`, which its finder saw fail without the fix.

**Found by** the promise check, in the night `etcd-loss` 417317.
