# 542: the status of a stopped folder was clean with every copy overwritten

**How it showed.** `read` said that all was lost.

**Cause.** Copies were counted by the sizes of their files.

**Fix.** A small file is checked whole. So is a large one, unless its first and last records are sound. Damage between those is found by `read` or the scrub, as in a running cluster.

**Test.** `tests/bugs/542_stopped_status_is_clean_with_every_copy_damaged.py`.

**Cost.** Status reads up to a batch of each of a stopped folder's log files.

**Found by** an independent tester of the operator's tools.
