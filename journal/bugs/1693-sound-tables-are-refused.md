# 1693: Sound tables are refused for their tabs, or for a harmless comment

**Open.** A schedule with tabs in its header is refused if a row has a space between two values, or two tabs after a short name and no intent. Layouts are refused likewise. So are files with comments such as `# fields in Galactic plane, coordinates J2000` or `# positions surveyed with GPS (cm accuracy)`. The last release read all of them rightly.

**Promise.** Files may be divided by spaces or tabs, and a comment that gives no other order, unit or frame changes nothing (docs/correlator.md).

**Cause.** New with the fixes of 1621 and 1548. `for_each_row` divides a row at its tabs alone if it has any, even when that leaves too few cells. `Comment::contradicts` goes by single words, even if the comment names the right frame too.

**Test.** `radio/tests/system/correlator/sound_tables_are_not_refused.py`

**Found by** a tester of the fixes to the inputs.
