# 104: a warm standby was dropped for a cold one

When a feed's node went home, the standby was moved there at once. A failure of the head just then cost samples.

**Cause.** The plan had one place for a standby.

**Fix.** It also has a *reserve*: a former standby or head, kept running until the standby is warm. The head goes to whichever of them would lose least.

**Once more, when the head was also the coordinator.** A head that is taken for dead gets the reserve's place, if the reserve is of no use. A new coordinator judged that before the reserve had reported to it, and so ended the one warm receiver.
The test's second case then lost 1 to 1.4 s of samples, in 13 of 96 runs on a busy host. A reserve that is up and not yet heard now keeps its place, and none of 96 lost any.

**Test.** `tests/system/sources/warm_standby_is_kept_over_a_cold_one.py`, with a second case that kills the head while the new standby is starting.

**Cost.** A third receiver for a moment, and a new field in the plan.

**Found by** the review that listed the known bugs at c29404f.
