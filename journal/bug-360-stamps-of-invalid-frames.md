# 360: `vdif` believed the stamps of frames that are marked invalid

A run of them with wrong stamps had true frames given up for lost, and one could take a true frame's place.

**Fix.** An invalid frame is placed only if it is within eight frames of the stream, and gives way to a valid one.

**Test.** `Vdif.TheStampsOfInvalidFramesCostNoTrueOne`.
