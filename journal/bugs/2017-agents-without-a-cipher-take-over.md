# 2017: Two agents with --no-encrypt take over a cluster that encrypts

**How it showed.** Two such agents are started by mistake, and are refused. Later the cluster's own three machines restart. Then `feed` and `status` often fail or hang, and had not recovered after 40 s.

**Promise.** SECURITY.md: such an agent is refused by the others. B12: a restart costs only time.

**Cause.** After the fix of 1946 an agent that has been refused still stands for election, and joins once it has won. Why the others do not take the cluster back was not traced. From one such agent they did.

**Fix.** An agent that has been refused for its cipher does not stand for election until it has heard a coordinator, if the map has two machines up and it is not one of them (`CoordinatorSession::is_outsider`).

**Not chosen.** To bar every agent that has been refused. One stray agent that won an election would then keep the role from all the rest.

**Not done.** etcd does not record whether a cluster encrypts. Agents that start while all the others are off have never been refused, and are taken for a cluster whose option has been changed.

**Cost.** While the option is being changed, if the last agents with the old setting are stopped for good, one of the others must be restarted.

**Test.** `tests/system/security/agents_without_a_cipher_do_not_take_over.py`.

**Found by** a tester of the fixes.

**Open.** `tests/system/security/agents_without_a_cipher_do_not_take_a_stopped_cluster.py` shows a gap that is left.
