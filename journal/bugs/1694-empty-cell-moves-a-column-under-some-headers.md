# 1694: Under some headers, an empty cell between tabs still moves the columns

**How it showed.** A row of gains had no gain, and a phase of 30. That was taken for a gain of 30, with exit code 0. It happened if the header had a tab after its `#`, had spaces behind a `#`, or had an empty column before the notes, and with no header.

**Promise.** Gains may be divided by tabs, under a header that may be behind a `#` (docs/correlator.md).

**Cause.** The fix of [1621](1621-empty-cell-between-tabs-moves-columns.md) guessed from the header alone what a row's tabs meant. A wider guess would have made [1693](1693-sound-tables-are-refused.md) worse.

**Fix.** A row with tabs is divided at each tab, at runs of tabs, and at any white space. The table's own parser says which of those make sense, or would with their empty cells filled in. If two do and they differ, the row is refused, and the message gives both (`radio/correlator/table_file`).

**Wrong guess.** That counting cells would do. `ant0 5 _ 30` and `+60 deep _ 200.5 -40.25` both have just the header's tabs. Only the values show that 30 can be a phase, and -40.25 no intent.

**Cost.** A typed row that a spreadsheet with an empty cell could have saved is refused. A row with tabs is parsed up to a dozen times.
A name such as `Mark 2`, in a row that lacks both its last value and the tab before that, is the same text as a sound row with one space in it, and is read as that.

**What was left.** That row. Under the same header with tabs, `Mark 2→300→40` has lost its height, and `Pickmere 100→20→1` is sound. They differ only in their letters and digits, so no rule can refuse the one and take the other.
The second is read rightly by 5a247431, and to refuse it was bug 1693. A spreadsheet keeps the tab of an empty last cell, and such a row is refused; it takes an editor that strips the ends of lines as well.
Both are now refused, since each has three cells between its tabs.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NoEmptyCellOrSpaceInANameMovesAColumn`.

**Found by** a tester of the fixes to the inputs.
