# 1911: One source that lacks descriptors has sound ones killed

**Open.** Four feeds have a source each. Every agent has four descriptors left, and one source ends. Within a minute other feeds' sources are killed, and those feeds stand too. A receiver's samples would be lost. At 5a247431 the others went on.

**Promise.** A failure stays where it struck. A source runs for as long as its run is under way.

**Cause.** It came with the fix of 1608, which moves a source that cannot be started. The fix of 1662 forbids that only while most machines report `lacks_processes`, which is probed with a thread, and a thread needs no descriptor.

**Test.** `tests/system/failover/source_short_of_descriptors_spares_the_others.py`.

**Found by** a tester of the core.
