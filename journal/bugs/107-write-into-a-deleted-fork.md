# 107: An agent exited as if its disk had failed, when a fork was deleted

Seen once: `cannot write runs/.../stretches/...: No such file or directory`, 19 ms after the fork's deletion.

**Cause.** Carrying files over into the fork's folder went on after its tombstone. The folder was removed under one of those writes, and a failed write stops the machine.

**Fix.** A tombstone ends the carrying. And the disk itself now keeps order: a folder's removal waits for links as it did for writes, and whatever is written there later waits for the removal.

**Test.** `RealDisk.AWriteIntoAFolderThatIsBeingRemovedWaitsForThat`. The original took a race that no seed repeats.

**Cost.** None.

**Found by** the review that listed the known bugs at c29404f.
