# 1475: A comment that agrees with a schedule, gains or a layout has the file refused

**How it showed.** `# TIME FIELD RA DEC [calibrator]` and `# ANTENNA CHANNEL[-LAST] GAIN [PHASE]`, the words of `--help`, give exit code 2. So does `# time field ra dec` above angles written as `13 20 00`. The message speaks of a header, and names a line of data.

**Promise.** Angles may be written in each of the listed ways, and a `#` before anything but a header starts a comment (docs/correlator.md).

**Cause.** `Row::titles_in_remarks` takes a comment for a header by looser rules than a header must then meet. It came with the fix of [1246](1246-layout-is-read-one-column-off.md).

**Fix.** A comment is a header only if it has one known title for each cell. Any other changes nothing, but has the file refused if it gives the columns in another order or unit. The first try guessed at what such a comment meant.

**Cost.** Such a comment must be made a header.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NorOfASchedule`.

**Found by** a tester of the fixes to the inputs.
