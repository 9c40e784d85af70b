# 4631: Padding made a sound run differ

**Symptom.** A stage with a `np.longdouble` audited as different.

**Cause.** Six of its 16 bytes are padding, and were saved.

**Fix.** Padding is saved as zeros, also that of records. See [the rule](../observatory/python-state-is-exact.md), with what lost.

**Test.** `tests/system/cli/python_stage_test.py`, the table `STATES`.

**Found by** a trial.
