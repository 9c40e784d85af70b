# 2083: An orderly shutdown drops a plugin's fingerprints

**Open.** All agents of a live run get SIGTERM together, and exit 0. The output's holders return with empty disks. A stage whose bytes depend on its machine is then believed: every saved round is read with other bytes, and the run goes on. If the holders stay off instead, a sound stage's rounds wait for them.

**Promise.** B3: a saved round is never changed. S2: output whose copies are away is computed again. [1400](1400-recomputation-replaces-saved-rounds.md) and 1460 admit this only of a power cut.

**Cause.** `FingerprintKeeper` writes only when a sender's connection closes or its cell is over. An agent that is asked to end writes neither what it keeps for others nor its own nodes' fingerprints.

**Test.** `tests/system/logs/fingerprints_outlast_an_orderly_shutdown.py`.

**Found by** a tester of the core's fixes.
