# 2066: The beam of a guest that begins near round 0 lacks the start of its span

**How it showed.** A guest is given `--from` 0.05 s after round 0, in UTC. Its beam begins 0.12 s later than that, with exit code 0, and `beam --from` that time is refused.

**Promise.** A guest that is given a span in UTC has all of it in each beam (bug 1243).

**Cause.** To leave out the earlier integration, `rounds_of_products` starts the stages at round 1, so they settle only 0.17 s later. Since the fix of 1638, `beam` gives no unsettled samples. With integrations shorter than that, `first_round_of_products` puts off every output instead, the beams' too.

**What was tried.** The same guest with its stages run from round 0, by `--from 1`. Its beam is then whole, but it has integration 0 too, which is bug [1633](1633-early-guest-repeats-integrations.md) again.

**Why nothing was undone.** Under a steady carrier, 3 of the rounds that `beam` leaves out differed from the night's. Without the fix of 1638 they would pass for a burst, which is worse.

**Fix.** Such a guest runs its stages from round 0, and saves from its beam's first round. `submit` adds a table `[guest]` to its graph, with the span's first round. That raises the labeller's `begins`, so earlier integrations are labelled idle. It replaces the putting off of outputs in 1633.
That entry had rejected a change of the graph, for two reasons. But this table is no part of `graph_checksum`, so `ms` takes the user's file. And `submit` takes it over from the run that it resumes.

**What was rejected.** A new field in the records of guests, re-runs and archives, and in what a node is started with. The graph reaches all of those already.

**Cost.** A new table in the graph file, so earlier releases cannot open such a guest's archive. An audit of that with `--graph` and the user's own file finds the labels of the earlier integrations changed. No other run is touched.

**Test.** `radio/tests/system/correlator/early_guests_beam_has_all_its_span.py`

**Found by** a tester of the fixes to the observatory's commands.
