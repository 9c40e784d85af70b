# 2660: A machine denied samples that were on their way to its disk

**Promise.** A machine denies a byte only if it does not have it.

**Cause.** A stalled disk makes the service release samples from the ring while their write is under way. A listing that ended before the write did was taken as proof that they were gone.
Besides, an empty shelf was never listed again unless the present ring sent something there, and a ring that could not be opened counted as a closed stream.

**Fix.** The ring says when such writes are under way, and then no listing counts, and a read waits for up to 3 s. The shelf is always listed. A stream whose ring cannot be opened is absent.

**A wrong guess.** That the ordinary way from ring to shelf had such a window. It has none: a piece is synced before its stretch is released, and what was seen counts until a later listing ends.

**Tests.** `SamplesThatASlowDiskIsStillWritingAreNotDenied`, `PiecesThatTheServiceOfAnEarlierRingWritesAreFound` and `ARingThatCannotBeOpenedIsNotTakenForAClosedStream`, in `tests/unit/linux/streams_test.cpp`.

**Found by** reading the code.
