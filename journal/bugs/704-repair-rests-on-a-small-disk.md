# 704: A repair rested for ever on a disk with under 64 MiB free

The copy was never made and its holder never replaced, so a drain never ended.

**Cause.** Since [584](584-repair-takes-the-last-room.md) the repair of a trimmed log leaves that much free. No write failed, so nobody knew.

**Fix.** Such a holder is replaced if another machine has more. In a run that has ended, a copy may take half of that room if it is then complete.

**Test.** `tests/system/disks/repair_goes_round_a_small_disk.py`.

**Found by** an independent tester of the log.
