# 1721: An idle run was not trimmed after a burst

**Seen.** A run with `--rate max` and `--retain 8000` was fed 13,000 rounds in two bursts, and then nothing. After 30 s its checkpoint was still at round 280, so it kept more than its retention. Nothing was lost.

**Cause.** While a run stands, its cuts come to lie 8 rounds apart, and a node may take only the next three before its agent looks again. A burst passes those at once, and an idle run reaches no other.

**Fix.** A part with no schedule that has awaited input for 2 s, with its last cut before the retention, goes back and takes one where the retention begins. Parts that full disks have stopped already went back so.

**What failed.** Taking the cut at which the part stood. The run was then trimmed past the only checkpoint from which it could be exported ([2010](2010-idle-run-cannot-be-exported.md)).
A shorter stride ([2011](2011-idle-run-cannot-be-audited.md)) leaves records within the retention, but trimming goes by the safe cut, which still lay 1,100 to 1,500 rounds back.

**Cost.** One rewind, which computes that burst a second time.

**Test.** `tests/system/disks/idle_run_is_trimmed_after_a_burst.py` lets the cuts close up before each of several bursts.

**Found by** the test of 1442.
