# 367: changing a receiver's command lost samples, in spite of a standby

**Cause.** The head's receiver and its standby were started again together.

**Fix.** The one at the head goes on for 5 s, while it is getting packets. The standby then has what comes between, and takes over.

**Test.** `tests/system/sources/new_command_loses_no_sample.py`.

**Cost.** The old command logs for 5 s more. That wait has since been [replaced](725-command-changed-again.md).

**Found by** its author, while fixing 153.
