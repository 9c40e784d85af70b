# 178: A run that takes no more input never computed lost output again

An ended run lost its output's three machines together with etcd. All of its input was left, but `read` and `export` waited for ever.

**Cause.** With two disks given up a run is never proven, and such a run computed nothing.

**Fix.** One that has ended mends its outputs once its feeds are sealed (`may_be_mended`). A disk that comes back can only add to that input.
One that was under way has to be stopped first.

**Test.** `tests/system/recovery/output_of_a_barred_run_is_made_again.py`.

**Cost.** None.

**Found by** the review that listed the known bugs at c29404f.
