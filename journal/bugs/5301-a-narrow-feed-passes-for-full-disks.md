# 5301: A narrow feed made roomy disks pass for full

**Seen.** With 1.1 GB free and a backlog of 45 MB, a recording with a control feed trimmed what its guest had yet to read, as in [4404](4404-retention-takes-what-a-wait-saved.md). A failed run would have trimmed too.

**Cause.** Room was near its end if 8 MiB of some feed's rounds did not fit. For 64 bytes a round those are 131,072, and the fit counts the antennas' bytes in each.

**Fix.** All feeds go by the widest.

**Test.** `ANarrowFeedBesideAWideOneIsNoLackOfRoom`, in `tests/sim/logs/promised_room_test.cpp`.

**Found by** a trial of the fix.
