# 851: a copy of etcd from before a recovery showed the original's status

**How it showed.** The original had lost its etcd since the snapshot. The copy had no agent, and its status was clean.

**Cause.** Pulses were compared by their revisions, which a rebuilt etcd counts again.

**Fix.** A pulse says who wrote it, and when by that one's own clock (`cluster/pulse`).

**Test.** `tests/system/copies/copy_stays_apart_after_the_originals_recovery.py`, which was seen to fail without the fix.

**Found by** an independent tester, attacking the fix of [742](742-reader-of-a-copy.md).
