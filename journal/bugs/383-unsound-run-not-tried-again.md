# 383: an ended run that full disks had kept unsound was not mended once there was room

**How it showed.** It stayed short of copies until a machine came or went, or the scrub had been through every other run.

**Cause.** A run whose repair makes no progress for 10 s is closed, and only a change of machines made it due again.

**Fix.** Every 30 s the unsound run that has waited longest is opened again, and the next at once if that one could be mended (`coordinator/runs/working_set`).

**Test.** `SecondTries.AnEndedRunThatFullDisksKeptUnsoundIsMendedOnceThereIsRoom`.

**Cost.** Two writes to etcd every 30 s, for as long as some ended run cannot be mended.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
