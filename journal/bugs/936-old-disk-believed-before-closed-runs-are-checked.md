# 936: An old disk was believed by `recover` before the closed runs had been checked

A machine came back from a snapshot, another was slow to boot, and etcd was lost some seconds later. `read` exited 0 with half of each run that had not been opened since.

**Cause.** That of [935](935-served-once-counts-as-never-restarted.md). A disk gets the plan of a closed run only when that is checked.

**Fix and cost.** As there.

**Test.** `tests/system/recovery/input_survives_losing_etcd_soon_after_a_boot.py`.

**Found by** an independent tester, who attacked the fix of 581.
