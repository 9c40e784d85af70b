# 2100: A sound head is set aside when the other members receive slowly

**How it showed.** One feed is recorded on three machines. The two that follow its head each receive half of what it needs. Within ten seconds the head, which is the only sound machine, is set aside "as frames were slow to get to and from it". The feed is no faster, and has two copies of its three. Among four machines the head is set aside too, and both slow ones stay. Before the fix of [1907](1907-only-feeds-slow-head-stays.md) the feed was as slow, and nobody was set aside.

**Promise.** A straggler is a machine that holds the rest back, and only that loses its work.

**Cause.** `SlowHeads` times only the wait for a quorum, which does not say at which end the network is slow. `has_better_spare` takes the slow members for better machines, since they lead fewer feeds.

**Fix.** A head whose log has kept waiting for a second asks each member to send the next as much as the log brings it in 0.1 s (`MemberTimer`). It reports those that take about as long to receive that. `SlowHeads` spares the head if no quorum can do without them.

**What failed.** To compare the round trips of pings. Under BBR the full paths had queues of only 6 ms, which a busy host's noise would drown. The round trips of reports cannot tell either: a head that coordinates among three is one end of them all.

**Not done.** A member that is slow both ways makes the next seem slow too, so a slow head beside it stays.

**Cost.** While a log waits, its members get a fortieth more traffic. A stall of the host during a trial puts off the blame of a slow head by 4 s.

**Test.** `tests/system/failover/sound_head_is_not_blamed_for_slow_members.py`.

**Found by** a tester of the core's fixes.

**Later.** By [the rule for standstills](../recovery/status-by-progress.md), a log that falls behind for ten seconds names its slow member, which leaves it if another machine is free. `tests/system/failover/slow_members_give_way_to_idle_machines.py` tests that.
