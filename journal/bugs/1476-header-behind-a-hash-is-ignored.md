# 1476: A header behind a `#` is still ignored in silence

**How it showed.** Once the first 16 scans under `# time field dec ra` are commented out, the two angles are swapped, with exit code 0. So they are under `# time field dec ra intent notes`. East and north are swapped under `# name north east elevation`, and feet pass for metres under `# antenna name east(ft) north(ft) up(ft)`.

**Promise.** A header may name the columns in any order, also behind a `#` (docs/correlator.md).

**Cause.** `for_each_row` keeps only the last 16 comments. One with a word too many, or with one unknown title, is passed over though it contradicts the usual reading.

**Fix.** A comment is a header only if it has one known title for each cell. Any other changes nothing, but has the file refused if it gives the columns in another order or unit. The first try guessed at what such a comment meant.

**Cost.** Such a comment must be made a header.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.AHeaderBehindAHashIsObeyedHoweverFarUp`.

**Found by** a tester of the fixes to the inputs.
