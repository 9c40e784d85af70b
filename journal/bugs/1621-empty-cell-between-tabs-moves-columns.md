# 1621: In a table that is saved with tabs, an empty cell or a space moves the columns

**How it showed.** Each of these has a header, and `correlator` exits 0.

| the row | is read as |
|---|---|
| the scan `3C 286`, `13:31:08.3`, `+30:30:33`, with its notes empty | field `3C`, at 286 and +13.5 degrees |
| the antenna `Mark 2`, 100, 20, 1, likewise | `Mark`, at 2, 100 and 20 metres |
| no gain, and a phase of 30 | a gain of 30 |

**Promise.** Layouts, schedules and gains may be divided by tabs, and what could be read in two ways is refused (docs/correlator.md).

**Cause.** `divider_of` never gives a tab, so such a line is cut at every run of white space. That drops empty cells and splits others, and the count can still fit the header.

**Fix.** Under a header with one tab between any two titles, also behind a `#`, a row is divided at its tabs alone. A row with more tabs than the header has been lined up, and loses its empty cells.
Between spaces, a note that begins as a number is refused, since a space in a name could have moved it there.

**Cost.** Under such a header, a row that has tabs between some values and only spaces between others is refused. With no header, two tabs still count as one.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NoEmptyCellOrSpaceInANameMovesAColumn`.

**Found by** a tester of the clients and connectors.
