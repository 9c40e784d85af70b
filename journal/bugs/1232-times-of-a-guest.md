# 1232: A time named other rounds of a guest once its host had resumed

The same `read --from UTC --to UTC` gave rounds from four seconds earlier, after the host had stood for four seconds. So did `pin` and `export`.

**Cause.** A guest copies its host's schedule, but only its own submissions counted as changes of that.

**Fix.** The coordinator notes in the guest's plan that its host has had another schedule. The guest then refuses times, as the host does, unless either graph has a `start`.

**Cost.** One more field in a plan. A guest that ended under the first schedule refuses times too: `read --feed` gives it the host's later rounds.

**Test.** `tests/system/sources/times_name_no_other_rounds_of_a_guest.py`.

**Found by** a tester of the operator's tools.
