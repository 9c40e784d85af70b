# 5101: An event just before a graph failed was never dumped

**How it showed.** The graph failed within the `after` of an event. All the voltages were logged and pinned, but neither the trigger nor `--here` wrote them.

**Cause.** A burst closes when the output passes its end, or ends. A failed run's output does neither, so the burst was pinned again by each successor, and never handed on.

**Fix.** The failure of the run closes the open burst.

**Not chosen.** To end the trigger with the failure. As it is, it goes on by itself when the run is resumed.

**Test.** `test_an_event_just_before_the_graph_fails_is_dumped`, in `radio/tests/system/correlator/trigger_retention_test.py`, seen to fail without the fix.

**Found by** a trial.
