# 360: `vdif` believed the stamps of frames that are marked invalid

A run of them with wrong stamps had true frames given up for lost, and one could take a true frame's place.

**Fix.** An invalid frame is placed only if it is within eight frames of the stream, and gives way to a valid one. So does an invalid packet that waits in `receive`.

**Test.** `Vdif.TheStampsOfInvalidFramesCostNoTrueOne`, and `Packets.OneMarkedInvalidGivesWayToATrueOne`.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
