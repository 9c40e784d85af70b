# 775: once the disks had room again, ended runs were mended only one in six seconds

**How it showed.** `SecondTries.AnEndedRunThatFullDisksKeptUnsoundIsMendedOnceThereIsRoom` failed on 4 draws in 20.

**Cause.** The next unsound run was tried when the last had been closed as sound. But a run that has been mended has just been read, and so stays open for five seconds.

**Fix.** The next is tried as soon as the last is seen to be sound (`coordinator/runs/working_set`).

**Test.** That one, unchanged. It was seen to fail before, and then passed on 30 draws.

**Found by** the simulator.
