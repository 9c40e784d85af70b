# 1694: Under some headers, an empty cell between tabs still moves the columns

**Open.** A row of gains has no gain, and a phase of 30. That is taken for a gain of 30, with exit code 0. It happens if the header has a tab after its `#`, has spaces behind a `#`, or has an empty column before the notes.

**Promise.** Gains may be divided by tabs, under a header that may be behind a `#` (docs/correlator.md).

**Cause.** `for_each_row` divides at tabs only if the header has just one between any two titles, and no other. This remains of 1621.

**Test.** `radio/tests/system/correlator/empty_cell_under_any_header_moves_no_column.py`

**Found by** a tester of the fixes to the inputs.
