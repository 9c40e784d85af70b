# 584: Repair took the room that had been kept for the graph

Two of five machines failed while a feed was far ahead. The others made whole copies of it until their disks were full, and nothing was saved or trimmed again.

**Cause.** Only the feed was held to a limit.

**Fix.** The repair of a log that is being trimmed leaves one file's worth of room free, unless it is of a last copy.

**Test.** `tests/system/disks/repair_leaves_room_for_outputs.py`.

**Cost.** With under 64 MiB free, such a log gets its full redundancy only as trimming makes room. Status says so.

**Found by** an independent tester of the log, who attacked the fix of 197.
