# 1604: An output that catches up replaces saved rounds with other bytes

**Open.** A live run's stage is not deterministic. The three machines of its output, of seven, are off for some seconds, with the coordinator, and return with sound disks. Up to a second of rounds that a follower was given then have other bytes. The run does not fail, and status is clean.

**Promise.** A saved round is never lost or changed. Machines that are merely away cost no round. A stage that gives other bytes on a replay fails the run.

**Cause.** The fix of [1400](1400-recomputation-replaces-saved-rounds.md) covers only sealed rounds. `RunSteering::remedy_for` abandons the open tail at the last count that etcd has, whatever the stage, and the rounds from there are saved anew. When the holders return, what they have beyond that count is dropped without being compared.

**Test.** `tests/system/logs/catching_up_changes_no_saved_round.py`.

**Found by** a tester of the core.
