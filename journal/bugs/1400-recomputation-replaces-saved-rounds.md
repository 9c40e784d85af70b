# 1400: Output that is computed again replaces saved rounds with other bytes

**Open.** A run whose stage is not deterministic has ended. The three machines that hold its output are off for some seconds, of seven. The output is computed again, and `read` exits 0 with other bytes in every round. When the three return with sound disks they delete the originals. The run stays `done`, and status is clean. If every copy is erased instead, the other bytes are served in the same way.

**Promise.** A saved round is never lost or changed. Machines that are merely away cost no round. A stage that gives other bytes on a replay fails the run.

**Cause.** `AppendSession::restore` stores the new frames unchecked, though the node's records have a fingerprint of each round. The node's own fingerprints went with its machine. A returning holder is then released without its copy being compared. `settle_known_rounds` likewise skips the comparison when the holders are away, or take over a second.

**Test.** `tests/system/logs/recomputation_changes_no_saved_round.py`.

**Found by** a tester of the core.
