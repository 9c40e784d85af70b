# 792: Machines that are cut off with a whole graph can save more than the rest know of

**Open.** The machines that have all of a graph's nodes and all copies of its output are cut off from etcd and the coordinator, and the run is stopped or falls behind on the other side: a plain `read` there exits 0 short of what their own readers have had. No byte is wrong; end the partition before you stop the run, or resume it, which computes those rounds again.

**Cause.** They go on, as a healthy graph does while etcd is down. The others abandon the output's tail, and compute it again up to [a ceiling](../recovery/outputs-catch-up.md) on what had been saved by then.

**What was tried.** Three fixes, on paper, and each breaks another promise. Those that are cut off cannot tell this from an etcd that is down, so a lease would stop a healthy graph without etcd (P6).
The others cannot tell them from dead machines, so to wait for them would stop the output (B15), and to leave its end in doubt would fail every `read` and `export` after such a loss, which was [103](103-output-catches-up-for-ever.md).
No design keeps R1, P6 and B15 together here. What yields is the end of an output that can be computed again, and only when a partition takes exactly those machines.

**Test.** `tests/system/recovery/read_allows_for_what_cut_off_machines_saved.py`, which is expected to fail.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
