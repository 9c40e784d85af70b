# 1322: A resumed recording stayed behind UTC, and a guest from now saved nothing

Both lasted for as long as the recording had stood, under a clean status.

**Cause.** A resumption makes the run's checkpoint due now. Live packets are numbered by their stamps, so they were logged far ahead of that schedule, which guests keep too.

**Fix.** If a run goes at its graph's rate, its schedule is over 4 s behind the graph's `start`, and a feed has a round that was sampled within 2 s of now, round 0 becomes due at `start`. The graph catches up.

**Rejected.** Always making round 0 due at `start` would let an old recording, fed from files, race. Keeping the first schedule at a resumption would do the same.

**Cost.** The graph runs as fast as it can until it has caught up. A coordinator whose clock is 2 s out leaves the schedule as it is.

**Test.** `tests/system/sources/guest_keeps_up_with_a_resumed_recording.py`.

**Found by** a tester who followed the checklist as a new user.
