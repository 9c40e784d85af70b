# 4626: A large integer failed the run

**Symptom.** The first checkpoint after a sum passed 2**64 failed the run.

**Cause.** numpy makes an object of such a number.

**Fix.** It is saved in hexadecimal. See [the rule](../observatory/python-state-is-exact.md), with what lost.

**Test.** `tests/system/cli/python_stage_test.py`, the table `STATES`.

**Found by** a trial.
