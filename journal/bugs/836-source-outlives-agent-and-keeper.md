# 836: part of a source outlived its agent, if its keeper was killed at the same moment

**Cause.** Either one alone [ended it](739-source-outlives-a-killed-keeper.md). The watcher that outlives both killed only the shell's process group.

**Fix.** It kills whatever has that source's environment. Its command line no longer names Tidelock, so it is spared if all that do are killed.

**Test.** `tests/system/sources/source_ends_when_agent_and_keeper_are_killed.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 739.
