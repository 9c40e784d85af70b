# 1214: A feed filled the small racks, and the run stood

On racks of 5, 2 and 2, a feed that was ahead filled the four disks of the small ones. An output needs a second rack, so nothing was saved or trimmed again.

**Cause.** A feed may fill a member's disk if three other machines have more room. All three were in one rack.

**Fix.** [The account](../recovery/one-account-of-room.md) counts only machines that could make an ensemble, and so are in two racks.

**Cost.** Such a feed waits while the large rack still has room.

**Test.** `SmallDisks.AFeedThatIsAheadLeavesRoomInASecondRack`.

**Found by** a tester of the logs.
