# 2060: A sound table is refused for a comment about something that is in no column

**Open.** Tables are refused under `# longest baseline in km: 2.3`, `# origin in ITRF: 5109360 2006852 -3238948`, `# LST range in hours: 12-18`, `# names are B1950`, `# ripple (dB): 0.5` or `# phase gains`. 5a247431 reads them all.

**Promise.** A comment that gives no other order, unit or frame changes nothing (docs/correlator.md).

**Cause.** New with the fix of 1970, which names this as its cost. `Comment::states_other_unit` gives a unit to the table unless its subject is in a short list, even if the clause has another subject and a value of its own.

**Test.** `radio/tests/system/correlator/unit_of_something_else_refuses_no_table.py`

**Found by** a tester of the fixes to the observatory's commands.
