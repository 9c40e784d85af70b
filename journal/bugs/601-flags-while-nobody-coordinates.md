# 601: a receiver flagged what its standby had, while etcd stood still

**Cause.** It waited 1.5 s for a hand-over, whether or not one could be made.

**Fix.** It waits until etcd has answered again for 3 s, or until half of `--hold` is used.

**Test.** `tests/system/sources/standbys_samples_are_not_flagged_while_nobody_coordinates.py`.

**Cost.** Without etcd, a feed with a standby is that much later after a gap.

**Found by** an independent tester, who attacked the fix of 151.
