# 4203: `export --follow` was silent on input beyond the outputs

**Kind.** Acknowledged input was in no archive, with exit 0. Found by a trial.

**Cause.** Only an export with no span named what it lacked, and the follower always gives one.

**Fix.** The follower names it when it ends, with the same code. See [the rule](../archives/each-log-has-its-own-range.md).

**Test.** The case `behind` of `tests/system/archives/export_follows_a_run.py`.
