# 1604: An output that catches up replaces saved rounds with other bytes

A live run's stage is not deterministic. The three machines of its output, of seven, are off for some seconds, with the coordinator, and return with sound disks. Up to a second of rounds that a follower was given then have other bytes. The run does not fail, and status is clean.

**Promise.** A saved round is never lost or changed. Machines that are merely away cost no round. A stage that gives other bytes on a replay fails the run.

**Cause.** The fix of [1400](1400-recomputation-replaces-saved-rounds.md) covers only sealed rounds. `RunSteering::remedy_for` abandons the open tail at the last count that etcd has, whatever the stage, and the rounds from there are saved anew. When the holders return, what they have beyond that count is dropped without being compared.

**Fix.** Those rounds are checked as in [1460](1460-erased-output-returns-with-other-bytes.md), so the run fails before it has saved one anew.
That alone left them unreadable, though the holders were back. So such a run's abandoned tails now go on with what their disks bring back (`await_abandoned_disks`), as after a recovery.

**Limits.** The trial lasts a second. A stage that first differs later than that, in rounds whose fingerprints a power cut has taken, is not caught.
If some rounds passed the check before one differed, the new epoch has those. The old one's later rounds then stay on its disks, and `read` exits 1 before them, since epochs must rise along a log.

**Cost.** That of 1460.

**Tests.** `tests/system/logs/catching_up_changes_no_saved_round.py`, and the two of abandoned tails in `tests/sim/logs/plugins_output_test.cpp`.

**Found by** a tester of the core.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
