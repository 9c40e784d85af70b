# 542: the status of a stopped folder was clean with every copy overwritten

**How it showed.** `read` said that all was lost.

**Cause.** Copies were counted by the sizes of their files. The first fix read only the ends of a large one.

**Fix.** Status reads every log file back, up to 32 GiB in all. Beyond that it checks their ends, and lists as a problem that it has not read the rest.

**Test.** `tests/system/status/stopped_folder_names_damaged_copies.py`. Its case `middle` was seen to fail with only the first fix.

**Cost.** The status of a stopped folder takes as long as reading it, and that of a larger one is never clean.

**Found by** an independent tester of the operator's tools.
