# 1602: One of five machines is away for a while, and the recording stands for good

**Open.** A run retains half of each disk of five. One machine is off for some part of the retention. The feed is logged as four whole copies meanwhile, which takes twice the room on each, until they are full. The machine returns with its disk. Three disks stay full, the feed needs three, and nothing is trimmed until more is logged. So the run stands for good, with every machine up.

**Promise.** A failure costs time: the graph "stalls, and goes on when the cause has gone". docs/sizing.md asks for spare room only if two machines are away.

**Cause.** `Ensembles::choose` falls back to a mirror whether or not the retention fits as one. Its rounds keep their `k`, and `SegmentSteering` neither makes shards of them again nor moves a whole copy from a full disk to an empty one. By the code the loss of one rack of three does the same, at three times the room.

**Test.** `tests/system/disks/recording_goes_on_after_one_of_five_was_away.py`.

**Found by** a tester of the core.
