# 4613: Code that Python submitted was a stranger's

**Symptom.** `export` did not vouch for one's own stage.

**Cause.** Python's `submit` did not remember the code, as the command does.

**Fix.** It does now.

**Test.** `tests/system/cli/python_stage_test.py`, `test_what_python_submitted_is_vouched_for_and_what_another_did_audits_confined`.

**Found by** a trial.
