# 972: a read of copies with much scattered damage shook hands at every gap

The case `all` of `tests/system/disks/scattered_damage_is_mended.py` failed once in four runs on a busy host: its `read` did not end within a minute.

**Cause.** A reader hung up on a machine as soon as that lacked one round, and dialled it again a few rounds later. That made two connections for every 16 rounds.

**Fix.** It keeps the connection to the machine before, if that has later rounds of those that it wants. Side by side on a very busy host, the read took 63 s, and over 160 s without this.

**Cost.** One more open connection for a reader or a repair that has met such a gap.
The read is still some 75,000 round trips, half of them to a busy coordinator, so CTest now sets all cores aside for 710.

**Test.** `tests/system/logs/reader_keeps_its_connections_across_gaps.py`, which was seen to fail without the fix, with 1,003 connections. It now makes 8.

**Found by** running the tests over and over.
