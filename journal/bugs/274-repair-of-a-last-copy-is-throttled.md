# 274: On a busy host a third copy is made more slowly than a fast run writes

A machine returned to a run that wrote much more than 16 MiB/s, on a host that was short of cores or disk. What it had missed had two copies instead of three for minutes.
In the checker's `giants` some 190 rounds even had one copy within reach for 54 s, while the live run wrote several times as fast as they were copied.

**Cause.** All repair took turns under one throttle, whose least rate has nothing to do with how fast a run writes, or how little is left of a segment.

**Fix.** The coordinator names the copies of segments of which some round has only one left. Those are fetched first, and are not throttled at either end.
Any other copy of a mirror keeps pace with its log. The repairer asks the head how far that has grown, and the batches by which it is behind are not throttled either (`log/repairer`).
So the throttle cannot make a repair last longer than the run took to write those rounds.

**Not chosen.** To lift the throttle for every third copy would take from the live run without limit. Shards stay throttled: one costs `k` times its size to make, and its rounds survive two more losses meanwhile.

**Cost.** A live run may fall behind while a last copy is being doubled. While a third is made, a mirror may cost two of its machines twice its usual traffic.

**Tests.** `Repair.IsThrottledUnlessOnlyOneCopyIsLeft`, and `tests/sim/logs/third_copy_test.cpp`. Both count the fetches that pass the throttle; neither times a repair on a busy host.
`tests/system/logs/third_copy_keeps_up_with_a_fast_run.py` runs seed 358583 of `giants`, which showed the bug at a load of 295. It needs 36 GB, and runs only when asked.
It was run once with the fix, at 0327ea23, on three cores of a host with a load of up to 137, and **failed**. The repair itself kept pace: it copied 178 rounds while the run wrote about 200, and status was clean 98 s after the machine's return.
But first another of the three machines was left out of the feed for 30 s for its slow disk, which is what made those 178 rounds. The rest and the repair together outlast the checker's deadline.

**Found by** the review that listed the known bugs at c29404f.

**Open.** A straggler's rest does not allow for the repair that follows it.
