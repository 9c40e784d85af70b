# 1548: Units and frames in a header behind a `#` were ignored in silence

**How it showed.** Under `# time field ra(hrs) dec`, hours passed for degrees, with exit code 0. So it was with `ra(radian)` and `east(kilometres)`. Under `# dish latitude longitude height`, a wide array's degrees passed for metres. `# time field dec ra equinox 2000` had the angles swapped.

**Promise.** A header may stand behind a `#`, and what could be read in two ways is refused (docs/correlator.md).

**Cause.** `contradicts` knew only twelve other units, and took the axes of every frame for the usual ones. `remark_in` dropped a comment with a number. This remained of [1476](1476-header-behind-a-hash-is-ignored.md).

**Fix.** A table is read first, and then each comment is held against how it was read: in which frame, and with which forms of angle. In a list of columns, a unit must be one that the column was read in, so an unknown one is refused.
That also covers `# positions in km`, `# equinox B1950`, astropy's `unit: km`, `real imag` over gains, a second header among the rows, and `ra(hms)` over a lone number.

**Cost.** A harmless comment that looks like one of those must be reworded. The message quotes it. A sentence that states a unit in words that are not listed is still passed over.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NorOfASchedule`.

**Found by** a tester of the fixes to the sources.
