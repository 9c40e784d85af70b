# 2083: An orderly shutdown drops a plugin's fingerprints

**How it showed.** All agents of a live run get SIGTERM together, and exit 0. The output's holders return with empty disks. A stage whose bytes depend on its machine is then believed: every saved round is read with other bytes, and the run goes on. If the holders stay off instead, a sound stage's rounds wait for them.

**Promise.** B3: a saved round is never changed. S2: output whose copies are away is computed again. [1400](1400-recomputation-replaces-saved-rounds.md) and 1460 admit this only of a power cut.

**Cause.** `FingerprintKeeper` writes only when a sender's connection closes or its cell is over. An agent that is asked to end writes neither what it keeps for others nor its own nodes' fingerprints.

**Fix.** On SIGTERM or SIGINT an agent stops its nodes, writes all that it has sent or been sent as partial records, and ends once those are synced.
The nodes stop in the same turn, or they would save rounds whose fingerprints come too late. Its own go too, since its keepers may have ended a moment earlier.

**Not chosen.** To start the writes after the loop has ended: the disk's workers drop what they have not begun.

**Cost.** An agent with records to write ends a sync later. It waits 5 s at most. `tidelock run` still kills its agents, so Ctrl-C there is a power cut; its machines all share one disk.

**Test.** fingerprints_outlast_an_orderly_shutdown.py (since removed).

**Found by** a tester of the core's fixes.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
