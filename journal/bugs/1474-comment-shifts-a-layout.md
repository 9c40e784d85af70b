# 1474: A comment shifts a layout's columns

**How it showed.** Lines of `NUMBER EAST NORTH UP` stand under `# east north up metres`, or `# E N U coordinates`. `correlator` takes the number for east, east for north and north for up, and exits 0.

**Promise.** A layout puts the antennas where they are, and what could be read in two ways is refused (docs/correlator.md).

**Cause.** `LayoutReader::titles_behind_hash` takes a comment with as many words as there are columns for their titles. That also skips the checks of the first column and of the slope. It came with the fix of [1246](1246-layout-is-read-one-column-off.md).

**Fix.** A comment is a header only if it has one known title for each cell. Any other changes nothing, but has the file refused if it gives the columns in another order or unit. The first try guessed at what such a comment meant.

**Cost.** Such a comment must be made a header.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NoCommentOfALayoutIsReadOrIgnoredUnasked`.

**Found by** a tester of the fixes to the inputs.
