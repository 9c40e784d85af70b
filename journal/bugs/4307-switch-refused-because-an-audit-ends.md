# 4307: `switch` was refused because an audit had ended

**Kind.** A sound request got exit code 2. Found by a trial.

**Cause.** It asked for the status of every run that it had listed, and one had been deleted since.

**Fix.** A run that has gone needs no input.

**Test.** `AnotherRunMayBeDeletedMeanwhile` in `tests/sim/runs/switch_test.cpp`.
