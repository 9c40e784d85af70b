# 1911: One source that lacks descriptors has sound ones killed

**How it showed.** Four feeds have a source each. Every agent has four descriptors left, and one source ends. Within a minute other feeds' sources are killed, and those feeds stand too. A receiver's samples would be lost. At 5a247431 the others went on.

**Promise.** A failure stays where it struck. A source runs for as long as its run is under way.

**Cause.** It came with the fix of 1608, which moves a source that cannot be started. The fix of 1662 forbids that only while most machines report `lacks_processes`, which is probed with a thread, and a thread needs no descriptor.

**Fix.** The probe asks for what a node and a source need together: 32 descriptors, which it counts without taking them, and eight processes. While a source is being moved, a machine that fails the probe keeps its nodes and is given no more. One that passes it is not left while any source runs on it.

**What failed.** The first test left four descriptors. Then heads are moved even if no source ends, and their sources cannot start again: in 2 runs of 2 at 5a247431, and 2 of 4 with this fix. Status may call a disk full, so the logs themselves seem to lack descriptors. That was mended later, as below. The test now leaves twelve, and fails without the fix as before.

**Cost.** Eight empty threads every 3 s, where there was one.

**Test.** `tests/system/failover/source_short_of_descriptors_spares_the_others.py`.

**Found by** a tester of the core.

## With four descriptors left

**Cause.** A write that got no descriptor for half a second said that the disk was full, and the logs left that machine. By the code, a few logs that begin new files at once are enough: each holds its file, and waits for another descriptor to sync the folder with.

**Fix.** `Folder::despite_shortage` makes such a write again in a thread with a table of descriptors of its own, as listings already did.

**Cost.** Half a second at the start of a shortage, and a thread for each write while it lasts.

**Test.** `RealDisk.IsNotFullForWantOfADescriptor`. It replaces the first form of the script, which hit the moment only by chance: that failed in 2 runs of 3 before this fix, and in none of 8 after it.

**Not done.** An agent with no descriptor at all cannot dial, and is taken for cut off. If all are so, the role of coordinator goes round. Their sources outlived a minute of that in 3 runs of 3, but nothing ensures it.

**Open.** `tests/system/failover/agents_with_no_descriptor_keep_their_coordinator.py` shows a gap that is left.
