# 174: `recover` undid a drain's release

A machine that `drain` had said could be switched off took work again after etcd was lost, and input was acknowledged on its disk.

**Cause.** A release did not make the plans be saved again, and a recovery did not restore it.

**Fix.** It does both, and `drain` returns only once the disks have it.

**Test.** `tests/system/recovery/drains_release_outlasts_a_recovery.py`.

**Cost.** `drain` takes one sync longer.

**Found by** the review that listed the known bugs at c29404f.
