# 1681: A recording that is given another rate loses its room to a later one

**How it showed.** A recording retains 300 MiB on disks of 600, and a later one is to record 450. The first is submitted again with a lower `--rate`, while it runs. The second then takes all it wants, and the first stands for good, short of its retention.

**Promise.** docs/sizing.md: a later recording "gets only what is left when you submit it". It is what is left of [1600](1600-later-recording-takes-the-first-ones-room.md).

**Cause.** `Coordinator::steer_runs` ranks claims by `submitted_in`, which such a submission renews.

**Fix.** Claims are ranked by the submission that began or resumed the run (`under_way_since`). One that finds it under way keeps its place.

**Cost.** One more field in the plan.

**Test.** `tests/system/disks/recording_keeps_its_room_at_another_rate.py`.

**Found by** a tester of the core's fixes.
