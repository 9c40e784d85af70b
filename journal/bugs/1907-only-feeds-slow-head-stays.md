# 1907: The slow head of a run's only feed is never replaced

**Open.** One feed is recorded on four machines. The card of its head then sends a quarter of what the feed needs. The head stays, and the feed falls ever further behind, beside three idle machines. `problems` is empty. Live samples would be lost once the receiver's `--hold` is full. A coded feed on six machines does the same, and so does a graph with one output and no feed. Among three feeds, the head is set aside within seconds.

**Promise.** A straggler loses its work by itself, and a night needs no operator.

**Cause.** Every sign compares a machine with others that do the same work. `SlowPaths::update` wants a majority of feeds that keep up, `Suspects::slow_to_commit` five times a median that is the head's own, and `slow_to_reach` a trunk that does not touch it. Idle machines count for nothing.

**Test.** `tests/system/failover/only_feeds_slow_head_is_replaced.py`.

**Found by** a tester of the core.
