# 150: a source that a signal had stopped was never replaced

**Cause.** The agent looked only at the shell.

**Fix.** The shell's [keeper](157-source-outlives-its-agent.md) looks at all its descendants twice a second, and tells the agent if one is stopped.

**Test.** `tests/system/sources/frozen_source_is_replaced.py`.

**Found by** the review that listed the known bugs at c29404f.
