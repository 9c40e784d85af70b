# 307: A drained head opened epoch after epoch

While a drained head waited for a warm standby, its log got 25 new segments a second.

**Cause.** A tail wanted a successor while any member was leaving, and the successor kept the same head.

**Fix.** Only the other members count.

**Test.** `tests/system/logs/drained_head_opens_few_epochs.py`.

**Found by** an independent tester of the log, who attacked the fix of 130.
