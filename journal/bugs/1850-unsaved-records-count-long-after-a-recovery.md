# 1850: Status counted rounds that were never saved, in a failure long after a recovery

An output had 175 rounds. While it caught up after an ordinary failure, status showed 195, and was later clean without them.

**Cause.** After a recovery, what two disks have of an old epoch counts as saved, since nothing else knows what status had shown. That went on whenever the output caught up, for the rest of the run.
But a seal may rightly end an epoch short of such records.

**Fix.** They count only while the output is catching up with an epoch from before the recovery.

**A wrong guess** was that the schedule had given too low a ceiling. The ceiling was right.

**Test.** `RecalledOutput.RecordsThatWereNeverSavedDoNotCountInAFailureLongAfterARecovery`.

**Cost.** None.

**Found by** the simulator (`--operators`, seed 392), once another change had reshuffled its seeds.
