# 1400: Output that is computed again replaces saved rounds with other bytes

A run whose stage is not deterministic has ended. The three machines that hold its output are off for some seconds, of seven. The output is computed again, and `read` exits 0 with other bytes in every round. When the three return with sound disks they delete the originals. The run stays `done`, and status is clean. If every copy is erased instead, the other bytes are served in the same way.

**Promise.** A saved round is never lost or changed. Machines that are merely away cost no round. A stage that gives other bytes on a replay fails the run.

**Cause.** `AppendSession::restore` stores the new frames unchecked, though the node's records have a fingerprint of each round. The node's own fingerprints went with its machine. A returning holder is then released without its copy being compared. `settle_known_rounds` likewise skips the comparison when the holders are away, or take over a second.

**Fix.** Frames that are computed again are compared with the node's records: see [1460](1460-erased-output-returns-with-other-bytes.md). A copy of those goes to a machine that does not hold the node's output, if there is one.
Sealed rounds wait for a holder that is away, and not forgotten, unless a record that is known to be whole is up (`awaited_originals`).

**What failed.** The first fix had all of a plugin's output wait for holders that were away. A sound plugin's rounds could then not be read, against the promise that they are computed again.
The second let a trial stand in for what a record lacks, which believed a stage whose bytes depend on its machine ([1660](1660-unrecorded-rounds-are-replaced.md)).

**Not chosen.** To compare when a holder returns is too late for whoever has read meanwhile.

**Still open.** A sound plugin's rounds wait if their node has ever moved or been restarted, as it mostly has in a live run, or if its records are away as well. `forget` ends the wait.
`tests/system/logs/sound_plugins_output_does_not_wait_for_its_holders.py` shows it. If reports said which records are short, only those rounds would wait. To have none wait, fingerprints would have to travel with the snapshots.

The comparison that `settle_known_rounds` skips changes no saved round, and is as it was.

**Tests.** `tests/system/logs/recomputation_changes_no_saved_round.py`. In `tests/sim/logs/plugins_output_test.cpp`, `OutputDoesNotWaitForHoldersThatAreAway` fails under the first fix.

**Found by** a tester of the core.
