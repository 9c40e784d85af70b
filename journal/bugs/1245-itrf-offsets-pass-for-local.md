# 1245: ITRF offsets of a row from east to west passed for east, north and up

**How it showed.** With no header, `correlator` exited 0 and put the row on another bearing.

**Cause.** Only a slope raised doubt, and Z does not vary along a parallel.

**Fix.** The numbers are read the other way too, at `--site`. If they lie about as level, the frame must be said.

**Cost.** A true local row on just that bearing needs a header or `--layout-frame enu`.

**Test.** `LayoutFile.ARowThatIsLevelOnTheItrfsAxesTooNeedsItsFrame`.

**Found by** the review that listed the known bugs at 5a247431.
