# 855: a feed to a copy of etcd from before a recovery went into the original

**How it showed.** It waited, one agent of the copy was started, and its frames were in the original's feed.

**Cause.** As in [851](851-copy-of-a-recovered-cluster.md), the original's coordinator had been believed.

**Fix.** That of 851.

**Test.** `tests/system/copies/feed_to_a_copy_spares_a_recovered_original.py`, which was seen to fail without the fix.

**Found by** an independent tester, attacking the fix of [742](742-reader-of-a-copy.md).
