# 2971: `submit --like` resumed a run with the other run's options

**Kind.** Loss.

**Cause.** Options that were left out came from the run that is copied, even if the copy existed. So `--retain all` went back to 4000.

**Fix.** A run that exists goes on with its own, as it does from a file.

**Test.** `resuming_test.py`.
