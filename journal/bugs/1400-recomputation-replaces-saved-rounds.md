# 1400: Output that is computed again replaces saved rounds with other bytes

A run whose stage is not deterministic has ended. The three machines that hold its output are off for some seconds, of seven. The output is computed again, and `read` exits 0 with other bytes in every round. When the three return with sound disks they delete the originals. The run stays `done`, and status is clean. If every copy is erased instead, the other bytes are served in the same way.

**Promise.** A saved round is never lost or changed. Machines that are merely away cost no round. A stage that gives other bytes on a replay fails the run.

**Cause.** `AppendSession::restore` stores the new frames unchecked, though the node's records have a fingerprint of each round. The node's own fingerprints went with its machine. A returning holder is then released without its copy being compared. `settle_known_rounds` likewise skips the comparison when the holders are away, or take over a second.

**Fix.** Sealed rounds of an output that follows from a plugin's node are not computed again while one of their holders is away and not forgotten (`awaited_originals`). So nothing takes the originals' place, and none is released.

**Not chosen.** The records' fingerprints may be on the very machines that are away. To compare when a holder returns is too late for whoever has read meanwhile.

**Cost.** A sound plugin pays too: those rounds cannot be read until a holder returns, or all that are away are forgotten. Built-in stages are computed again as before.

**What is left.** Frames that are computed again are still compared with nothing: see [1460](1460-erased-output-returns-with-other-bytes.md). The comparison that `settle_known_rounds` skips changes no saved round, and is as it was.

**Test.** `tests/system/logs/recomputation_changes_no_saved_round.py`.

**Found by** a tester of the core.
