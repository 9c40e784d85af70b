# 920: another station was logged as the feed's, after all its receivers had started again in a silence

**Cause.** Only running receivers knew the station. A stop and a resumption lost it, as did one crash without a standby.

**Fix.** The receiver at the head leaves a note with its agent, which is kept in the run's plan. Its successors read that before they take a packet.

**Test.** `tests/system/sources/station_is_kept_when_all_receivers_restart.py`, which was seen to fail without the fix.

**Cost.** One more field in a plan and in a report. A digitiser with another station number is left out until the source's command is changed, and status says so.

**Found by** an independent tester, who attacked the fix of 736.
