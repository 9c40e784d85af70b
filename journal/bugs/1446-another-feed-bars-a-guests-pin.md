# 1446: A guest cannot be pinned if its host has trimmed those rounds of a feed that the guest does not follow

That takes a feed which is further behind another than the retention. `pin` exits 2, for the guest and for the host, so nothing can keep that span from `--retain`. A replay of the host through a graph with only the late feed is refused too.

**Promise.** docs/guests.md: `audit`, `replay` and `pin` work "as for any run, while the host has the input".

**Cause.** The host's pin wants every log to have the span (`first_to_lack`). The planner of a replay likewise asks all of the lender's feeds, and not only those of its graph.

**Fix.** A guest's pin asks only for the feeds that it follows ([1212](1212-guests-pin-to-come.md)). The planner and the coordinator ask only for those of the replay's graph.

**Cost.** The coordinator has no graph when it takes a replay. If trimming has just passed one of its feeds and not another, the replay fails instead of being refused.

**Test.** `tests/system/archives/guest_is_pinned_though_another_feed_is_trimmed.py`.

**Found by** a tester of the operator's tools.
