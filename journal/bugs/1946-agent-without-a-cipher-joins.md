# 1946: An agent with --no-encrypt joins a cluster that encrypts

**How it showed.** It is listed as up under a clean status, counts for `submit --machines`, is given shards, and can be elected to coordinate. Its own port takes connections with no cipher. Once a log has to reach it, it is called cut off, and status does not say why.

**Promise.** SECURITY.md: an agent with `--no-encrypt` is refused by every agent without that option.

**Cause.** Only the side that dials calls `check_encrypts`. The agent dials the coordinator, which asks for a cipher and gets one, and never learns how the agent itself listens.

**Fix.** Such an agent refuses any peer that encrypts, just as they refuse it, and its log says so.

**Cost.** None.

**Test.** `tests/system/security/agent_without_a_cipher_is_refused.py`.

**Found by** a tester of the promises.
