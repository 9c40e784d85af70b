# 609: a source outlived a kill of every `tidelock`

**Cause.** Its [keeper](157-source-outlives-its-agent.md) had that name too.

**Fix.** The keeper is named `source-keeper`. For one that is killed itself, see [739](739-source-outlives-a-killed-keeper.md).

**Test.** `tests/system/sources/source_ends_when_agent_and_keeper_are_ended.py`.

**Found by** an independent tester, who attacked the fix of 157.
