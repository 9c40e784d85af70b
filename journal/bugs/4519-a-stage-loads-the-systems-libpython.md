# 4519: A stage loaded the system's libpython

**Symptom.** A stage that conda's Python had built failed with `No module named 'numpy'`.

**Cause.** The plugin did not record where its library is.

**Fix.** It is linked with that folder as its run path.

**Test.** `tests/system/cli/python_stage_test.py`, `test_it_runs_on_the_python_that_built_it_or_not_at_all`.

**Found by** a trial.
