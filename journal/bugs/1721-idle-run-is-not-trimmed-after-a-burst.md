# 1721: An idle run was not trimmed after a burst

**How it showed.** A run with `--rate max` and `--retain 8000` was fed 13,000 rounds in two bursts, and then nothing. After 30 s its checkpoint was still at round 280, so it kept more than its retention. Nothing was lost.

**Cause.** While a run stands, its cuts come to lie 8 rounds apart, and a node may take only the next three before its agent looks again. A burst passes those at once, and an idle run reaches no other.

**Fix.** Cuts lie where the graph comes to rest. So a part that has stood at one for 2 s, and has something to trim, is told to take that, and its agents wake the nodes for it.

**Not chosen.** To rewind for a cut, as on full disks, would also serve a part whose feeds end at different rounds. But it would restart sound nodes only to free room that nobody lacks. Such a part keeps its last burst until it goes on, or the disks fill.

**Cost.** One checkpoint when such a run falls idle.

**Test.** `tests/system/disks/idle_run_is_trimmed_after_a_burst.py` failed in about 35 runs of 40. The test of 1442 has `--rate max` again.

**Found by** the test of 1442.
