# 789: A standby that was cut off from the head alone stayed warm, and dropped its newest samples

Status was clean. When the head then died, about 100 rounds were flagged.

**Cause.** Only the head tells a standby what has been logged, so its hold filled with old rounds. Nothing watched the path between the two unless they shared a log or a link, which in a large cluster they seldom do.

**Fix.** A head probes its standby and its reserve, and they it. One of two that are cut off is set aside, as for any others that work together.

**Cost.** A ping every 400 ms between the two, and a machine set aside while such a cut lasts.

**Test.** `tests/bugs/789_*.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients.
