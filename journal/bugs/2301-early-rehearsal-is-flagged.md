# 2301: A rehearsal's recording that begins over 25 minutes early is flagged

**How it showed.** Tomorrow's night is rehearsed in real time, and one recording of three begins an hour before round 0. With `--flag-silent 3` its rounds are flagged for good, though it would have come to them.

**Promise.** A recording that begins before round 0 is not silent (docs/correlator.md).

**Cause.** New with the fix of [1546](1546-wrong-date-is-never-flagged.md), which named it as its cost. Every run that was submitted before its start counted as live, even while that start was still to come.

**Fix.** It is live only once its start has passed by the agent's UTC (`Sources::is_live`). Before that no antenna has samples for it, so whoever is past round 0 is rehearsing.

**Cost.** A rehearsal of a wrong clock is no longer flagged, unless that is [over 12 hours early](1963-wrong-date-stalls-a-late-run.md). An agent whose own clock is slow flags a wrong one that much later, if the night has only just begun.
[A rehearsal that starts at the present time](2300-hour-early-source-or-recording.md) is flagged as before.

**Test.** `radio/tests/system/attendant/rehearsal_that_begins_early_is_not_flagged.py`

**Found by** the developer who fixed 1546.
