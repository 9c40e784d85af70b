# 1693: Sound tables are refused for their tabs, or for a harmless comment

**How it showed.** A schedule with tabs in its header was refused if a row had a space between two values, or two tabs after a short name and no intent. Layouts were refused likewise. So were files with comments such as `# fields in Galactic plane, coordinates J2000` or `# amplitude and phase per antenna`. The last release read all of them rightly.

**Promise.** Files may be divided by spaces or tabs, and a comment that gives no other order, unit or frame changes nothing (docs/correlator.md).

**Cause.** New with the fixes of 1621 and 1548. A row was divided at its tabs alone if it had any, even when that left too few cells. Comments were judged by single words.

**Fix.** For tabs, the rule of [1694](1694-empty-cell-moves-a-column-under-some-headers.md). In a comment, a word is judged with its neighbours in the clause: a title after `per` names no column, and `cm accuracy` or `from the ITRF` gives no unit or frame.

**Cost.** This still goes by lists of English words, so a harmless comment can be refused. The message quotes it.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.TabsMayLineCellsUp`.

**Found by** a tester of the fixes to the inputs.
