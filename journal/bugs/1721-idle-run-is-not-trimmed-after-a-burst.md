# 1721: An idle run may not be trimmed after a burst

**Open.** A run with `--rate max` and `--retain 8000` was fed 13,000 rounds in two bursts, and then nothing. After 30 s its checkpoint was still at round 280, so it kept more than its retention. Nothing was lost, and on full disks it goes back for a cut.

**Cause.** While a run stands, its cuts come to lie 8 rounds apart, and a node may take only the next three before its agent looks again. A burst passes those at once, and an idle run reaches no other.

**What was built, and undone.** A part that had stood at a cut for 2 s took that one. The run was then trimmed, but past the only checkpoint from which it could be exported ([2010](2010-idle-run-cannot-be-exported.md)), which is worse.
A cure needs a cut where the retention begins. That takes a rewind of sound nodes, or nodes that wait for their agent in a burst.

A shorter stride was tried too ([2011](2011-idle-run-cannot-be-audited.md)). It leaves records within the retention, but trimming goes by the safe cut, which still lay 1,100 to 1,500 rounds back.

**Test.** `tests/system/disks/idle_run_is_trimmed_after_a_burst.py` lets the cuts close up before each of several bursts.
The set-up of 1442's test failed so twice. That now gives its run a rate, and should go back to `--rate max` once this is fixed.

**Found by** the test of 1442.
