# 214: a local user with no key could run a command as the cluster

**How it showed.** He listened at a dead coordinator's port, handed each caller a live agent's challenge, passed the answer on, and submitted a run with a source.

**Cause.** Without encryption the handshake is not tied to what follows it. Encryption was off by default, and `run` could not turn it on.

**Fix.** Every listener encrypts. Whoever dials refuses one that does not, before proving anything to it (`linux/network/handshake`). It takes `--no-encrypt` on
every agent, and `TIDELOCK_NO_ENCRYPT=1` for clients, to have it otherwise. The etcd of `run` has no port, and its sockets are in a folder that is now closed to others ([215](215-216-folders-of-other-users.md)).

**Test.** `tests/system/security/local_user_cannot_take_over_a_cluster.py`; a plain peer is refused in `tests/unit/linux/tcp_network_test.cpp` and `tests/system/security/keys_test.py`.
The impostor of that last file has no cipher, so its cluster now has `--no-encrypt`, and what it tries is unchanged.

**Cost.** The cipher on every connection: 5 to 18% of the observatory's rate when [it was measured](../frames/earlier-figures.md), and a key exchange for each connection.

**Found by** the review that listed the known bugs at c29404f.
