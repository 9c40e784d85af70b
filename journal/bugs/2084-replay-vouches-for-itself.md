# 2084: A replay replaces saved rounds whose sound copy is only away

**How it showed.** A stage's bytes depend on its machine. All seven machines lose their power. One holder of the output stays off, and the others return with empty disks. Every saved round of that stretch is then read with other bytes, also once the holder is back, and the run goes on. Before the fourth fix of [1400](1400-recomputation-replaces-saved-rounds.md) those rounds waited, and came back as saved.

**Promise.** B3 and S13: a saved round is never changed, and machines that are merely away cost no round.

**Cause.** By the code, `FingerprintSender::send` holds back only if no member of the tail is up, and one with an empty disk counts. So a cell that starts before the tail is abandoned leaves its own fingerprints of the saved rounds, and the replay is compared with those.
`rounds_out_of_reach` likewise takes a holder that is up for one that has the rounds, so whole records may vouch in the same way.

**Fix.** A cell's fingerprints count as evidence only while some member of the output's tail still has the process with which it joined that.

**Cost.** Rounds that are computed before such a tail has been sealed have no early fingerprints.

**Test.** `tests/system/logs/replay_does_not_vouch_for_itself_while_a_holder_is_away.py`.

**Found by** a tester of the core's fixes.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
