# 2203: A replay's whole records replace saved rounds whose sound copy is only away

**How it showed.** A stage's bytes depend on its machine. After some stretches, all three machines lose their power. One stays off with a sound copy, and two return with empty disks. The saved rounds are then read with other bytes, mostly also once the third is back, and the run goes on. Within the first stretch they wait, and come back as saved.

**Promise.** A saved round is never changed, and machines that are merely away cost no round.

**Cause.** It is the half of [2084](2084-replay-vouches-for-itself.md) that its fix leaves. By the code, `rounds_out_of_reach` takes a member that is up for one that has the rounds, even with an empty disk. So the new cell leaves whole records of rounds that it could not compare, and the replay is checked against those.

**Test.** `tests/system/logs/replays_records_do_not_vouch_while_a_holder_is_away.py`.

**Found by** a tester of the core.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
