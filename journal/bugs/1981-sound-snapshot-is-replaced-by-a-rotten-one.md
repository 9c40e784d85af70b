# 1981: A sound snapshot on disk is replaced by one that has rotted in memory

**How it showed.** Only in a unit test. A checkpoint's file is damaged within a large snapshot, and a bit of a small one has flipped in memory. The small one is then lost on that disk too.

**Cause.** `CheckpointStore::shed_waste` frees the room of the damaged part by writing the rest to a new file. It took the rest from memory, unchecked, and deleted the old file.

**Fix.** It writes the bytes that it has just read from the file, whose sums it has checked.

**Cost.** None.

**Test.** `tests/unit/checkpoint/checkpoint_store_test.cpp`.

**Found by** a reader of the code.
