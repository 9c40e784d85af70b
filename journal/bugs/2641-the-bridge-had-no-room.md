# 2641: Samples were dropped within the bridge

**Promise.** A wait as long as `--bridge` has room.

**Cause.** Two. Receivers were told to leave free what repairs must, which is all that the recordings have claimed, the bridge included. And the claim bound only other runs, so a run's own feeds filled the disk.

**Fix.** Receivers leave only what the logs that fit have yet to write, and the claim shrinks by what waits. Feeds stop short of the bridge, or of half the disk, and go round such a disk if they can.
A run that fits still logs what its graph is waiting for: stopped short of its retention, it would never free any room.

**Tests.** `Receiving.LogsThatFillTheDisksLeaveTheBridgeItsRoom` and `Receiving.ReceiversAreNotToldToLeaveTheirOwnRoom`.
