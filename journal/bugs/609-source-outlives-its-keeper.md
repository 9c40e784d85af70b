# 609: a source outlived a kill of every `tidelock`

**Cause.** Its [keeper](bug-157-source-outlives-its-agent.md) had that name too.

**Fix.** The keeper is named `source-keeper`. For one that is killed itself, see [739](bug-739-source-outlives-a-killed-keeper.md).

**Test.** `tests/bugs/609_*.py`.

**Found by** an independent tester, who attacked the fix of 157.
