# 852: with a full etcd and a dead coordinator nothing could be read

**How it showed.** Two of three machines were up with every round, and `read` waited in silence.

**Cause.** Since 742 a client believed only a coordinator, and none could take over.

**Fix.** It also believes an agent that follows the record's term, and has had no coordinator for 2 s. After 10 s with neither, it says what it waits for.

**Test.** `tests/system/logs/read_works_with_etcd_full_and_the_coordinator_dead.py`, which was seen to fail without the fix.

**Found by** an independent tester, attacking the fix of [742](742-reader-of-a-copy.md).
