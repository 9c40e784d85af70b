# 1663: A sound plugin's trial stands for good at the edge of a pin

A recording with `--retain` has a sound plugin, and a pin that trimming has passed. Every copy of its output is erased. The graph goes back to the pin, and stands at its end. The retained rounds never come back, and no new round is saved.

**Promise.** Promise 2: rounds that lose every copy are computed again. The graph mends failures with no operator.

**Cause.** A pin keeps a few rounds of a stretch whose record it does not keep, so those begin a trial ([1460](1460-erased-output-returns-with-other-bytes.md)). `ReplayCheck::examine` ends a trial of sealed rounds only once no more are wanted. The next lie beyond the input that was trimmed, which the node cannot pass.

**Fix.** A trial also ends once it has stood for a second, whatever stops it. The simulator had found the same at input that is lost (`ATrialEndsWhereItsInputIsLost`).

**Cost.** One or two seconds for each such edge.

**Test.** trial_ends_at_the_edge_of_a_pin.py (since removed).

**Found by** a tester of the fixes.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
