# 1911: One source that lacks descriptors has sound ones killed

**How it showed.** Four feeds have a source each. Every agent has four descriptors left, and one source ends. Within a minute other feeds' sources are killed, and those feeds stand too. A receiver's samples would be lost. At 5a247431 the others went on.

**Promise.** A failure stays where it struck. A source runs for as long as its run is under way.

**Cause.** It came with the fix of 1608, which moves a source that cannot be started. The fix of 1662 forbids that only while most machines report `lacks_processes`, which is probed with a thread, and a thread needs no descriptor.

**Fix.** The probe asks for what a node and a source need together: 32 descriptors, which it counts without taking them, and eight processes. While a source is being moved, a machine that fails the probe keeps its nodes and is given no more. One that passes it is not left while any source runs on it.

**What failed.** The first test left four descriptors. Then heads are moved even if no source ends, and their sources cannot start again: in 2 runs of 2 at 5a247431, and 2 of 4 with this fix. Status may call a disk full, so the logs themselves seem to lack descriptors. That is not mended. The test now leaves twelve, and fails without the fix as before.

**Cost.** Eight empty threads every 3 s, where there was one.

**Test.** `tests/system/failover/source_short_of_descriptors_spares_the_others.py`.

**Found by** a tester of the core.

**Open** with only four descriptors left: `tests/system/failover/agents_at_their_last_descriptors_keep_their_sources.py` is the first form of that test.
