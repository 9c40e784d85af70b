# 2067: A comment such as `# positions in feet (accuracy 0.1)` is ignored

**How it showed.** Under that, `# phase in radians (range -pi to pi)`, `# phase delay in radians` or `# gain error (dB), phase error (rad)`, the values pass for metres, degrees and factors, with exit code 0. 658fe3da refused them all.

**Promise.** A comment that gives the columns another order, unit or frame is refused (docs/correlator.md).

**Cause.** New with the fix of 1693. `Comment::is_other_unit` passes over a unit if a word of `kDescribed` comes next, even after `in`, and across a bracket or a dash. `states_other_unit` passes over a title that a word of `kOtherMatters` follows.

**Fix.** A unit is part of a name only if it is singular, and no bracket or stop comes before the next word. An error or a delay of the gain or the phase is what a table of gains holds, so it names that column.

**Cost.** `# gain errors in percent` is refused even if it means their uncertainty. The message quotes it.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NorOfGains`.

**Found by** a tester of the fixes to the observatory's commands.
