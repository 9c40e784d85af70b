# 301: A long `--retain` stopped a feed on empty disks

With the graph waiting for another feed, the first stopped after 8 MiB with "the disks are nearly full".

**Cause.** The fix of [197](197-feed-ahead-fills-the-disks.md) kept room for the whole retention of every output, and for 24 times the largest state, however small the run or the disk.

**Fix.** An output is given room only for the rounds that the input allows, up to the run's last. What is kept for checkpoints is at most half of the room.

**Test.** `tests/system/disks/feed_with_long_retention_goes_on_on_empty_disks.py`.

**Found by** an independent tester of the log, who attacked the fix of 197.
