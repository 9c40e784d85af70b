# 2017: Two agents with --no-encrypt take over a cluster that encrypts

**Open.** Two such agents are started by mistake, and are refused. Later the cluster's own three machines restart. Then `feed` and `status` often fail or hang, and had not recovered after 40 s.

**Promise.** SECURITY.md: such an agent is refused by the others. B12: a restart costs only time.

**Cause.** After the fix of 1946 an agent that has been refused still stands for election, and joins once it has won. Why the others do not take the cluster back was not traced. From one such agent they did.

**Test.** `tests/system/security/agents_without_a_cipher_do_not_take_over.py`.

**Found by** a tester of the fixes.
