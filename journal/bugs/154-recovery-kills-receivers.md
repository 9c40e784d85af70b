# 154: losing etcd killed the receiver and its standby together

All the time until `recover` was logged as flags, though it was well within `--hold`.

**Cause.** Sources belonged to the run's share, which a suspension destroys.

**Fix.** The agent keeps the sources that send for themselves while there is no share, and hands them to the next, with their tokens. They are killed if the run has ended or is gone.
They are clients like any that is started by hand, so they do not follow from one history into another.

**Test.** `tests/system/sources/receivers_outlast_a_recovery.py`.

**Found by** the review that listed the known bugs at c29404f.
