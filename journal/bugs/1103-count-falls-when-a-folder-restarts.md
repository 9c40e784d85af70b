# 1103: Status showed fewer rounds after a restart than the stopped folder had

After a power cut, the stopped folder's status had 36,350 rounds of a feed, as `feed` had been told. The first status after the restart had 36,323. Another night met the same with an output.

**Cause.** A stopped folder's status counts the records in its files. A live one counts commit marks, which lack the last batch, until the log has been sealed.
It waited 3 s for that, and the host was busy. But it was no mere race: with a member away the log stays closed, and the count stayed low for as long.

| option | verdict |
|---|---|
| Status waits for the seal. | That may never come, and status must then say why. On paper. |
| The stopped folder counts only commit marks. | It would be behind what `feed` had been told. On paper. |
| The coordinator counts the members' records too. | A second copy of the rule, and it cannot see a folder whose agent has not been started. On paper. |
| **What a stopped folder would show counts as shown.** | Built. |

**Fix.** Machines already keep on disk what status has shown, for when etcd is lost. Before a folder's agents start, those files are raised to the stopped folder's counts.
And they are now believed for as long as that epoch has not been sealed, and not only after a recovery. Only status goes by them.

**Test.** `tests/system/status/count_stays_when_a_folder_restarts.py`. Without the fix it shows 10,010 and then 10,000.

**Found by** the promise check (`folder`, seeds 892404 and 415474).
