# 1400: Output that is computed again replaces saved rounds with other bytes

A run whose stage is not deterministic has ended. The three machines that hold its output are off for some seconds, of seven. The output is computed again, and `read` exits 0 with other bytes in every round. When the three return with sound disks they delete the originals. The run stays `done`, and status is clean. If every copy is erased instead, the other bytes are served in the same way.

**Promise.** A saved round is never lost or changed. Machines that are merely away cost no round. A stage that gives other bytes on a replay fails the run.

**Cause.** `AppendSession::restore` stores the new frames unchecked, though the node's records have a fingerprint of each round. The node's own fingerprints went with its machine. A returning holder is then released without its copy being compared. `settle_known_rounds` likewise skips the comparison when the holders are away, or take over a second.

**Fix.** Frames that are computed again are compared with the fingerprints that the first execution left ([1460](1460-erased-output-returns-with-other-bytes.md)). Those now outlast the machines of the node and of its output:

- Before a frame goes to the log, its fingerprint is sent to two machines outside the log's ensemble (fingerprint_copies (since removed)). They keep three stretches' in memory.
  When the cell ends, for whatever reason, they write them as *partial* records, which are copied and trimmed like any other.
- Each record has a copy on a machine that holds none of its rounds, if there is one. That is restored if a repair puts the rounds there.
- A cell that passes saved rounds while their holders are away leaves no record of them. It would otherwise vouch for the next replay.

The coordinator no longer guesses which rounds are recorded. A replay that comes to a round with no fingerprint says so, and only those rounds wait for a holder that is away.

**What failed.** The first fix had all of a plugin's output wait for holders that were away. A sound plugin's rounds could then not be read, against the promise that they are computed again.
The second let a trial stand in for what a record lacks, which believed a stage whose bytes depend on its machine ([1660](1660-unrecorded-rounds-are-replaced.md)).

The third waited whenever the node had ever moved, as it mostly has in a live run.

The tests of the fourth found two more ways to a wrong answer. A node's new machine began its check with the list of records from before it had the node, which was empty.
And a cell that started before the tail was abandoned sent its own fingerprints of the saved rounds, and the replay was then compared with those.

**Not chosen.**

| option | why not |
|---|---|
| Compare when a holder returns. | It is too late for whoever has read meanwhile. |
| Let fingerprints travel with the snapshots. | The rounds after the last cut would have none, and the snapshots mostly lie on the output's own machines. |
| Go back to the stretch's beginning at every move. | Every failover would be up to a stretch slower, and the last stretch would still have no record. |
| Sync each fingerprint on two more disks before its frame is saved. | That is a second log for every such output, in series with the first. |

**Cost.** For an output that follows from a plugin, each batch of frames takes two more messages, of four bytes a round. Nothing waits for them. Each end of its cell leaves a small file or three on a few disks.
A replay reads every copy of a record, and stands for a second at each span that has no fingerprints. Reports and directives have a field more.

**Still open.** Fingerprints that were only in memory go when those two machines lose power together with the node's. So after a power cut, up to a stretch has none, as after each move under 5a247431.
Those rounds wait if all their holders are away, until one returns or they are forgotten. Nothing else could show that they come out the same.
plugins_last_rounds_before_a_power_cut_do_not_wait.py (since removed) shows it.

The comparison that `settle_known_rounds` skips changes no saved round, and is as it was.

**Tests.** In `tests/system/logs`, `recomputation_changes_no_saved_round.py` and sound_plugins_output_does_not_wait_for_its_holders.py (since removed); and `tests/sim/logs/plugins_output_test.cpp`.

**Found by** a tester of the core.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
