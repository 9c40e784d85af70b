# 915: a feed to a copy of etcd went into the original, if that one's etcd was down

**Cause.** A coordinator without etcd named the last pulse that it had written, and a copy made meanwhile [has that](742-reader-of-a-copy.md).

**Fix.** It then names one that it has yet to write.

**Test.** `tests/system/copies/copy_made_while_etcd_is_down_spares_the_original.py`, which was seen to fail without the fix.

**Cost.** A coordinator that is cut off from etcd is not believed by a new client that does reach etcd. That waits for its successor.

**Found by** an independent tester, who attacked the fix of 881.
