# 4614: Python could not start confined

**Symptom.** `audit` of an archive that did not vouch for its stage ended with `cannot start /usr/bin/python3`.

**Cause.** Python's imports list folders and seek in files, which confinement forbade.

**Fix.** Confined code may list the folders whose files it may read, and make a few more calls that only look. A Python outside the system's folders still needs `--trust-code`.

**Test.** `tests/system/cli/python_stage_test.py`, `test_what_python_submitted_is_vouched_for_and_what_another_did_audits_confined`.

**Found by** a trial.
