# 4515: A stage ran on another Python

**Symptom.** Where its virtual environment was missing, a stage ran with the system's packages, and gave other bytes.

**Cause.** Python falls back on its built-in prefix with no error.

**Fix.** The plugin has the prefix that built it, and a node compares them. That also finds two plugins of different Pythons in one process, which a check that the program exists would not. An archive of such a stage needs that Python, or `--plugin`.

**Test.** `tests/system/cli/python_stage_test.py`, `test_it_runs_on_the_python_that_built_it_or_not_at_all`.

**Found by** a trial.
