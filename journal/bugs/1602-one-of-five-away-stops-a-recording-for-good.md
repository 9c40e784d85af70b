# 1602: One of five machines is away for a while, and the recording stands for good

**How it showed.** A run retains half of each disk of five. One machine is off for some part of the retention. The feed is logged as four whole copies meanwhile, which takes twice the room on each, until they are full. The machine returns with its disk. Three disks stay full, the feed needs three, and nothing is trimmed until more is logged. So the run stands for good, with every machine up.

**Promise.** A failure costs time: the graph "stalls, and goes on when the cause has gone". docs/sizing.md asks for spare room only if two machines are away.

**Cause.** `Ensembles::choose` falls back to a mirror whether or not the retention fits as one. Its rounds keep their `k`, and `SegmentSteering` neither makes shards of them again nor moves a whole copy from a full disk to an empty one. By the code the loss of one rack of three does the same, at three times the room.

**Fix.** While machines are away and a feed has a narrower code than usual, it leaves free what it would need, at its usual size, to get as far as freeing a file (`add_way_back` in `coordinator/runs/feed_limits`).
So it waits a little sooner, and goes on when they are back. A retention that fits as whole copies never meets that limit.

**Not chosen.** Moving whole copies gains nothing: a segment is moved whole, so three disks of five are always full. Making shards of them takes room first.
Four shards with all four as the quorum would take no more room than usual, and the feed need not wait at all. But no seal has been checked for a code with no member to spare, and it would not help with three machines.

**Cost.** The feed still waits while the machine is away, once the spare room is used up, and live samples beyond `--hold` are flagged then. A shorter `--retain` lets it go on.

**Test.** `tests/system/disks/recording_goes_on_after_one_of_five_was_away.py`.

**Found by** a tester of the core.

**Ended by a rule.** [Room is promised at submission](../recovery/room-is-promised.md), so this submission is now refused. The test is in `tests/sim/logs/promised_room_test.cpp`.
