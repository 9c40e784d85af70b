# 2663: A damaged piece was skipped without a word, and an unreadable shelf held up live samples

**Promise.** Whatever is lost is named, and what can be read is logged.

**Cause.** A piece whose index was damaged was left out of the listing, or believed with other bytes. Any other was named only until the agent restarted.
A read that failed was tried for ever, so the collector gave the whole machine up, with the samples in its memory.

**Fix.** The name must bear the index out. A damaged piece is set aside, logged, and named for as long as its file is there. A read gives what it has after 3 s of failures; the rest stays on the disk.

**Tests.** `APieceWithADamagedIndexIsNamedUntilItsFileIsDeleted` and `AShelfThatCannotBeReadIsNamedAndHoldsUpNoSampleInMemory`, in `tests/unit/linux/streams_test.cpp`.

**Found by** reading the code.
