# 789: A standby that was cut off from the head alone stayed warm, and dropped its newest samples

Status was clean. When the head then died, about 100 rounds were flagged.

**Cause.** Only the head tells a standby what has been logged, so its hold filled with old rounds. Nothing watches the path between the two unless they share a log or a link, which in a large cluster they seldom do.

**Fix.** A standby that has had to drop samples says that it is cold. Status then shows it, and another machine is tried. To have the two probe each other was worse: [908](908-deaf-standby-puts-the-head-out.md).

**Test.** `tests/system/sources/cut_off_standby_goes_cold.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients.
