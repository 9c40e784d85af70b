# 4518: A large state in Python stalled the run

**Symptom.** With 64 MiB of state, a run kept a tenth of its rate.

**Cause.** The state was copied several times in the foreground for each checkpoint, just to learn its size.

**Fix.** Large arrays are not copied whole. `check` and placement still count no state for a stage in Python, since they never start Python. See [the rule](../observatory/python-state-is-exact.md), with what lost.

**Test.** `tests/system/cli/python_stage_test.py`, `test_a_large_array_is_not_copied_to_be_saved`.

**Found by** a trial.
