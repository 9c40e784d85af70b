# 302: A feed filled the disks while nobody coordinated

etcd was down and the coordinator restarted. The feed of a run with `--retain` filled every disk, and the run never moved again.

**Cause.** A feed's [limit](197-feed-ahead-fills-the-disks.md) lapsed after five seconds.

**Fix.** It stands until a coordinator gives another.

**Test.** `tests/system/disks/feed_leaves_room_while_nobody_coordinates.py`.

**Cost.** Without a coordinator, a run with `--retain` goes on only until its feeds have used half of the room that they had. Nothing is trimmed meanwhile in any case.

**Found by** an independent tester of the log, who attacked the fix of 197.
