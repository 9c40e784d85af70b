# 609: a source outlived a kill of every `tidelock`

**Cause.** Its [keeper](bug-157-source-outlives-its-agent.md) had that name too.

**Fix.** The keeper is named `source-keeper`. If it is killed itself, only the shell's process group dies with it.

**Test.** `tests/bugs/609_*.py`.

**Found by** an independent tester, who attacked the fix of 157.
