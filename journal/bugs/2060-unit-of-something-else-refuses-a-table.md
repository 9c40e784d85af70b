# 2060: A sound table is refused for a comment about something that is in no column

**How it showed.** Tables are refused under `# longest baseline in km: 2.3`, `# origin in ITRF: 5109360 2006852 -3238948`, `# LST range in hours: 12-18`, `# names are B1950`, `# ripple (dB): 0.5` or `# phase gains`. 5a247431 reads them all.

**Promise.** A comment that gives no other order, unit or frame changes nothing (docs/correlator.md).

**Cause.** New with the fix of 1970, which names this as its cost. `Comment::states_other_unit` gives a unit to the table unless its subject is in a short list, even if the clause has another subject and a value of its own.

**Fix.** In a clause that names no column, a unit is not the table's if it stands between a subject and that subject's numbers. Nor is it after `names are`, or as an adjective in a project's title. `phase gains` is one noun.

**What was rejected.** Passing over every unit with an unknown subject. `# VLA pads in ns` would then be read as metres.

**Cost.** This still goes by lists of English words. `# trenches in feet` must be reworded, as before.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NorOfGains`.

**Found by** a tester of the fixes to the observatory's commands.
