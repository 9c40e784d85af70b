# 967: A write that waited for room kept its replica from being trimmed

A repair writes the oldest rounds first. If the disk was full just then, and those rounds were trimmed, neither that file nor any later one was deleted, and so the write never got its room.

**Cause.** A trim stopped at a file that was being written, and a write that had failed counted as under way until its next try.

**Fix.** The file can be deleted between two tries.

**Test.** `Replica.IsTrimmedThoughAWriteToAnOldFileIsWaitingForRoom`, which was seen to fail without the fix.

**Found by** its author, by reading, while fixing 966.
