# 750: one run's feed took the room that another run needed, and both stood for good

**Cause.** A [feed's limit](197-feed-ahead-fills-the-disks.md) kept room only for its own run.

**Fix.** It also leaves what other runs with `--retain` need until they are trimmed, up to half of its room. And on a disk that is all but full, a feed waits for another run that has more input to work off.

**Test.** `tests/system/disks/one_runs_feed_leaves_room_for_another.py`.

**Cost.** Beside such runs, a feed on a small disk gets less far ahead of its graph.

**Found by** an independent tester of the operator's tools.
