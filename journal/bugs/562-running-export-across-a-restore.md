# 562: an export that kept running across a restore signed two histories

**How it showed.** etcd and the disks were put back to snapshots during an export, and fed other samples. The export exited 0, and `audit` said `different`.

**Cause.** It compared its notes with its own view of the run, which keeps to the first history. Its workers read the new one.

**Fix.** Before it signs, it reads the run's plan afresh. That would miss only a history that was replaced and then put back again, both during one export.

**Test.** `tests/system/archives/running_export_signs_one_history.py`.

**Cost.** An export cannot be signed while etcd is down. The same command finishes it later.

**Found by** an independent tester, attacking the fix of 521.
