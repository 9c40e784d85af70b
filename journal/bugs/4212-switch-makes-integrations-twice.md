# 4212: `switch --at now` made integrations twice

**Kind.** Wrong answer: up to twenty integrations were in both runs. Found by a trial.

**Cause.** With no next recording, `now` had no margin, and nothing looked at how far the old guest had got. Giving that its end also made it the latest run.

**Fix.** `now` is ten seconds ahead, and a time that an old guest has passed is refused. The next guest is submitted once more, unchanged, to be the latest. If a switch that has begun is finished late, the overlap cannot be undone, and it is named.

**Test.** `NoRoundIsInBothGuests` in `tests/sim/runs/switch_test.cpp`.
