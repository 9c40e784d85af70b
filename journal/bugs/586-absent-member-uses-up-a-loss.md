# 586: A coded feed reopened short if two disks were lost while a third machine was away

After a power cut two of a coded feed's disks were old or empty, a third member had lagged, and a fourth had yet to boot. The feed reopened short with no message,
and the rounds were not kept when the fourth returned. So did a feed on four whole copies.

**Cause.** The seal counted an absent member as one of the two losses that it allows for. It had to: the machines that were up looked exactly as after a power cut under load,
with a last batch on one of four, and the feed is promised to go on after that.

**Fix.** An absent member now uses up nothing, and the two cases no longer look alike. A head acknowledges a coded round once all `n` members have it. If one is more than 10 ms late,
the head has `w` of them sync a mark, which says that rounds below it may be acknowledged without all (`log/witness`). Two old disks and an absent one cannot hide four marks.
Where a mark is found, the seal asks for the full count of denials, and waits if need be. Where none is, the round needed every member, and one true denial ends the segment.
After a recovery the marks are not relied on, since a seal that etcd has lost made none. `forget` says that an absent member is lost, and so counts it as before.

**Tests.** `tests/system/recovery/coded_feed_keeps_its_end_with_two_losses.py`, tests/sim/recovery/absent_and_old_test.cpp, and `SealHistories` and the model, which now allow two faults whoever is absent.

**Cost.** A coded acknowledgement waits up to 10 ms for the slowest member. While one lags or is dead, each takes a second sync, of one small file for all of a run's feeds.
The wire version is 9, and a run's folder may have the file `witnessed`. Four whole copies wait for an absent member after a power cut, as three do.
An epoch that wire version 8 wrote has no marks, so its one seal after an upgrade is only as safe as it was: stop the runs first.

**Found by** an independent tester of the log, who attacked the fix of 300.
