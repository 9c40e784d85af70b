# 4112: One flipped bit in a stream's job moved its samples by a second

**Seen.** A bit flipped in the `start` of a job on the disk, and the machine restarted. The log took every later sample a second off.

**Cause.** Jobs had no checksum, unlike bookmarks and pieces.

**Fix.** They have one. An earlier release's is held against the stream's name, which is its hash. A damaged job starts no receiver, and the agent writes it anew.

**Test.** `AJobWithAnyFlippedBitStartsNoOtherStream`, in `tests/unit/linux/streams_test.cpp`.

**Found by** a trial.
