# 4615: An attribute of the class was not saved

**Symptom.** A sum in an array of the class body began again after a kill, and the run failed as not deterministic.

**Cause.** Only `vars()` of the instance was saved.

**Fix.** Slots are saved, and so are the attributes of the class that have changed. See [the rule](../observatory/python-state-is-exact.md), with what lost.

**Test.** `tests/system/cli/python_stage_test.py`, the table `STATES`.

**Found by** a trial.
