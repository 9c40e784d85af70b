# 1246: A layout's columns were taken for others

**How it showed.** `EAST NORTH UP DIAMETER` gave antennas named `12_5`, with north for east. A header behind a `#` was ignored, so columns in another order were swapped, in schedules too. So was the unit in a title such as `ra(hms)`.

**Cause.** Any four cells were a name and a place, once a dot in a name was allowed. Comments were dropped before a header was looked for.

**Fix.** A first column of numbers is read as names, or as places, only if the other reading is implausible. A comment that names each column [is a header](1474-comment-shifts-a-layout.md). An angle that would not be read in its title's unit is refused.

**Cost.** Antennas whose numbers do not count up, and could be places on level ground, need a header.

**Test.** `LayoutFile.AFirstColumnOfNumbersIsReadOnlyIfItCanMeanOneThing`, `LayoutFile.AHeaderBehindAHashNamesTheColumns` and `Spellings.ASchedulesHeaderHoldsBehindAHashAndSoDoItsUnits`.

**Found by** the review that listed the known bugs at 5a247431.
