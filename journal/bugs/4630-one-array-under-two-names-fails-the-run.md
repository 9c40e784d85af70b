# 4630: One array under two names failed the run

**Symptom.** `self.candidate = self.last` failed the run at the first checkpoint within a burst.

**Cause.** Arrays that share memory were refused whenever they were met.

**Fix.** They share it again after a restore. Sharing with an array whose name begins with `_` is refused, but only at the start. See [the rule](../observatory/python-state-is-exact.md), with what lost.

**Test.** `tests/system/cli/python_stage_test.py`, the table `STATES`.

**Found by** a trial.
