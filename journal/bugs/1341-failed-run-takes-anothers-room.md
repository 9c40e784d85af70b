# 1341: A failed run, or one with no end, took the room that another needed

A failed run logs its feeds and trims nothing. A second recording, which would have fitted, stood on the disks that the first had filled.

**Cause.** A feed left others at most half of the room, and could always go a little beyond its graph. A run with `--rounds` and no retention claimed nothing.

**Fix.** In [the account](../recovery/one-account-of-room.md), a run that cannot fit stops short of all that the runs which do fit have claimed.

**Cost.** Its own feeds wait that much sooner. `room_ends_in_s` allows for it.

**Tests.** `SmallDisks.AFailedRunLeavesTheRoomThatAnotherNeeds` and `SoDoesARunWithNoEnd`.

**Found by** a review of the promises.
