# 1986: A replay that trimming has overtaken is accepted, and then fails

**How it showed.** At 658fe3da, `--analysts` seed 4103000200. A replay from round 0 was planned while another replay held those rounds. That one ended, and one feed of three was trimmed before the submission arrived.
The replay was accepted, failed at once, and kept its name. It should have been refused.

**Cause.** Since [1446](1446-another-feed-bars-a-guests-pin.md) a replay that needs no checkpoint is accepted if any feed is left, as its graph may read only that one. A replay from round 0 needs no checkpoint either.

**Fix.** A replay through the run's own graph needs every feed, and is refused without.
One through another graph still learns this only when its graph is loaded, and then fails with the true reason.

**Cost.** None.

**Test.** `Orders.AReplayFromTheStartIsRefusedOnceTrimmingHasReachedOneOfItsFeeds`.

**Found by** the simulator.
