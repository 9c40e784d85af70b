# 3100: A feed's node falls behind while its head is on another machine

**Kind.** Pace. Fixed.

**Seen** on 75 real machines, twice in three minutes. A stalled disk sent a feed's head elsewhere, and the whole run fell 16 s behind.

**Cause.** A node read from its head one batch at a time, which is plenty within a machine. Across a busy network it was a seventh of the schedule.

**Fix.** A live run's node that has a backlog, and is not beside the head, reads the shards first. [The options](../frames/four-faults-on-real-machines.md#the-first-run).

**Test.** `NodeAwayFromItsHead` in `tests/unit/log/service_test.cpp`.
