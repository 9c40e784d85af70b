# 2513: A zone or a unit in a comment was ignored

**How it showed.** A schedule under `# times in CAT` was read as UTC, and rows that ended in `# in feet` as metres, with exit code 0.

**Cause.** Comments were searched for words on lists, and no list is whole.

**Fix.** [A table has one reading](../observatory/a-table-has-one-reading.md).

**Test.** `Tables.NorOfASchedule`, and `radio/tests/system/correlator/plain_options_test.py`.
