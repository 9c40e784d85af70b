# 4616: A restored array had another order in memory

**Symptom.** After a kill, sums over an array with moved axes had other bits.

**Cause.** `np.save` keeps only C's order and Fortran's.

**Fix.** The strides are saved. See [the rule](../observatory/python-state-is-exact.md), with what lost.

**Test.** `tests/system/cli/python_stage_test.py`, the table `STATES`.

**Found by** a trial.
