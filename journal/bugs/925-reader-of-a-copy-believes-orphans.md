# 925: a reader of a copy printed the original's rounds, after that one's etcd and coordinator had paused

**Cause.** Since 852 a reader believes an agent that has had no coordinator for 2 s, which is meant for an etcd that takes no writes.

**Fix.** Only time in which the agent's own etcd answers counts.

**Test.** `tests/system/copies/reader_of_a_copy_ignores_the_originals_orphans.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 881.
