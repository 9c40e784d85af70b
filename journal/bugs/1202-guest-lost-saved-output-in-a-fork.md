# 1202: A guest's saved output was replaced when its host forked

**Found by** a tester of the known issues. A host was fed two inputs in two histories, and its guest saved the output of each. The host forked. The guest kept one output, or a part of each.

**Cause.** Versions were compared by their feeds, and outputs were taken to follow from those. A guest has no feeds of its own. Its two plans need not even differ:
if its output's machines are away when the host is sealed, it abandons that epoch as after any failure, and makes the rounds again from other input.

**Fix.** A guest's outputs count as its input wherever they may come from another history (`cluster/versions.cpp`). That is so for rounds in epochs that the other version lacks, if that has not
seen this one, or if the host has since ended a feed on the word of disks or of an operator, before the input of those rounds. The guest notes each such end (`cluster/lineage.hpp`), and
machines drop its checkpoints by the same note. From there on it forks as any run does, and its fork is deleted if the outputs have the same bytes.

To fork a guest only when its host forks would depend on which disks return first. To fork it whenever an abandoned epoch comes back would raise an alarm after ordinary failures.

**Cost.** Fields in the plan. A guest's fork can be read, but not resumed or audited, since it still names the host that kept the name.

**Test.** `AGuestsHostForks` in tests/sim/recovery/guests_histories_test.cpp, and `tidelock_sim --split`, which gives a host of guests two histories.
