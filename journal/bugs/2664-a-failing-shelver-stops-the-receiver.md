# 2664: One part's failure stopped the others, and the room to leave was stale after a boot

**Promise.** A receiver is kept running whatever becomes of the disk.

**Cause.** The service tended the shelver and the receiver in one `try`, and the agent all its streams. Bookmarks that could not be read stopped the shelving.
The room that receivers leave to the logs was saved only when a bookmark moved, and rounded down by as much as the whole margin.

**Fix.** Each is tried by itself. Bookmarks that cannot be read want everything. The room is saved exactly, whenever it has moved by 32 MiB.

**Tests.** `AShelverThatFailsStopsNoReceiver`, `BookmarksThatCannotBeReadStopNoShelving` and `TheRoomToLeaveOutlastsAPowerCutThoughNoBookmarkMoves`, in `tests/unit/linux/streams_test.cpp`.

**Found by** reading the code.
