# 860: A damaged file of marks held a coded feed up after a power cut

The power failed under load, one of a coded feed's five machines stayed off, and another's file `witnessed` was damaged. The feed waited.

**Cause.** Since [956](956-unreadable-marks-count-as-none.md), a file that cannot be read may have had any mark. Only that file told a batch that was never acknowledged from one that two old disks had lost.

**Fix.** A mark counts once two files have it, so either alone shows all that have counted. Both are written when a machine first has a role in a coded feed, so that one can also show that there were none.
A damaged one is written again then. If neither can be read, the feed still waits, as it must.

**Tests.** `tests/system/logs/coded_feed_goes_on_past_damaged_marks.py`, and `Marks.OneDamagedFileOfThemDoesNotHoldACodedFeedUp`.

**Cost.** While a member lags or is dead, each mark takes two small syncs side by side, where it took one. A run's folder has the file `also-witnessed`. A folder with only the first file is read as before.

**Found by** an independent checker, who reviewed the fix of 956.
