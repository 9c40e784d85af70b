# 1660: Rounds that their record lacks are replaced while their holders are away

A stage's first frame names its machine. That machine restarts within the first stretch. When the run has ended, the three machines with round 0, of seven, are off for some seconds. Round 0 then has other bytes, for good. The run is `done`, and status is clean.

**Promise.** A saved round is never changed, and machines that are merely away cost no round.

**Cause.** `recorded_rounds` counts a whole stretch if any record of it is up, and the last stretch of a live run though it has none. But a node that moves forgets the beginning of its stretch. So `awaited_originals` does not wait, and the rounds pass by a trial, both runs of which are on one machine. The first fix of [1400](1400-recomputation-replaces-saved-rounds.md) waited.

**Fix.** No trial stands in for a fingerprint while a holder is away. Such a round waits.

**Cost.** At first, all of a node's rounds waited once it had moved. Its fingerprints now outlast a move: see [1400](1400-recomputation-replaces-saved-rounds.md).

**Test.** `tests/system/logs/unrecorded_rounds_wait_for_their_holders.py`.

**Found by** a tester of the fixes.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
