# 1403: A node reaps its stage's own children

**How it showed.** A stage runs a helper with `popen`, and passes `verify-stage`. If the helper exits 0, `pclose` fails on a cluster, so the stage crashes, or saves other bytes than `reference` gives. If it exits 1, the node is killed at every start, for ever, and status says that the machine may be short of memory.

**Promise.** `reference` gives the bytes that a cluster does. A graph runs unless its stage crashes, hangs or is not deterministic.

**Cause.** `reap_copies` waits for any child, and takes each for a copy that saves a snapshot.

**Fix.** That of [1231](1231-shared-state-is-saved-torn.md): a node waits only for the copies that it has made.

**Cost.** None.

**Test.** `tests/system/failover/stage_may_wait_for_its_own_child.py`.

**Found by** a tester of the core.
