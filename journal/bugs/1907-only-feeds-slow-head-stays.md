# 1907: The slow head of a run's only feed is never replaced

**How it showed.** One feed is recorded on four machines. The card of its head then sends a quarter of what the feed needs. The head stays, and the feed falls ever further behind, beside three idle machines. `problems` is empty. Live samples would be lost once the receiver's `--hold` is full. A coded feed on six machines does the same, and so does a graph with one output and no feed. Among three feeds, the head is set aside within seconds.

**Promise.** A straggler loses its work by itself, and a night needs no operator.

**Cause.** Every sign compares a machine with others that do the same work. `SlowPaths::update` wants a majority of feeds that keep up, `Suspects::slow_to_commit` five times a median that is the head's own, and `slow_to_reach` a trunk that does not touch it. Idle machines count for nothing.

**Fix.** `SlowHeads` compares a head with its own disk. It times how long frames wait for their quorum after that has synced them. A head is set aside if that is 0.3 s or more, and five times any member's stall or wait for its disk; its log has lost 0.85 s; no other head is as slow; and this lasts three seconds. So a busy host, or disks that are all slow, accuse nobody. If the next head is as slow, it stays.

**What was rejected.** To drop the majority from `SlowPaths`. It takes any wait of 0.1 s for a slow path, so a slow disk that all share would have had the only head set aside.

**What failed.** At first only the coordinator remembered the move. If it was the head itself, its successor tried again: three machines in a minute, in the simulator. It is now read from the map.

**Cost.** One move in vain every ten minutes if every network is too slow for a log. A lone head is found some three seconds later than one among many.

**Test.** `tests/system/failover/only_feeds_slow_head_is_replaced.py`, and `tests/sim/failover/lone_head_test.cpp`.

**Found by** a tester of the core.
