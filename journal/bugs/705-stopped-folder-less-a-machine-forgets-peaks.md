# 705: the status of a stopped folder had old peaks for the links of a lost machine

**How it showed.** `run` was killed and a machine's folder was lost. `status --dir` gave a peak of 32 where it had shown 64.

**Cause and fix.** As for the restarts in [312](312-lost-folder-lowers-restarts.md).

**Test.** `tests/system/status/stopped_folder_less_a_machine_keeps_peaks.py`.

**Found by** an independent tester, and the promise check.
