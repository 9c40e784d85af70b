# 988: a new attendant flagged a paused majority whose last second had been invalid

**Cause.** It could only guess whose flags its predecessor had logged.

**Fix.** An attendant leaves [a note](920-station-is-forgotten.md) of whom it is flagging. Its successor guesses only without one, as after an upgrade.

**Test.** `radio/tests/system/attendant/new_attendant_flags_nothing_after_an_invalid_second.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 917.
