# 2100: A sound head is set aside when the other members receive slowly

**Open.** One feed is recorded on three machines. The two that follow its head each receive half of what it needs. Within ten seconds the head, which is the only sound machine, is set aside "as frames were slow to get to and from it". The feed is no faster, and has two copies of its three. Among four machines the head is set aside too, and both slow ones stay. Before the fix of [1907](1907-only-feeds-slow-head-stays.md) the feed was as slow, and nobody was set aside.

**Promise.** A straggler is a machine that holds the rest back, and only that loses its work.

**Cause.** `SlowHeads` times only the wait for a quorum, which does not say at which end the network is slow. `has_better_spare` takes the slow members for better machines, since they lead fewer feeds.

**Test.** `tests/system/failover/sound_head_is_not_blamed_for_slow_members.py`. It showed in 5 runs of 5. By the code, stalls on a busy host can excuse the head.

**Found by** a tester of the core's fixes.
