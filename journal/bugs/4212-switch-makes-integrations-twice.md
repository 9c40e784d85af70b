# 4212: `switch --at now` made integrations twice

**Kind.** Wrong answer: up to twenty integrations were in both runs. Found by a trial.

**Cause.** With no next recording, `now` had no margin, and nothing looked at how far the old guest had got. Giving that its end also made it the latest run.

**Fix.** `now` is ten seconds ahead, and a time that an old guest has passed is refused, at the start and again just before the next guests begin. So a command that was interrupted for long needs a new time. The next guest is submitted once more, unchanged, to be the latest. If it is held up between starting a guest and ending the old one, the overlap cannot be undone, and it is named.

**Test.** `NoRoundIsInBothGuests` and `ACommandThatWasHeldUpPastItsTimeStartsNoGuest` in `tests/sim/runs/switch_test.cpp`.
