# 792: Machines that are cut off with a whole graph can save more than the rest know of

The machines that had all of a graph's nodes and all copies of its output were cut off from etcd and the coordinator, and the run was stopped on the other side. A plain `read` there exited 0, short of what their own readers had had.

**Cause.** They go on, as a healthy graph does while etcd is down. The others abandon the output's tail, and computed it again only up to [a ceiling](../recovery/outputs-catch-up.md) on what had been saved by then.

**What was rejected.** A lease would stop a healthy graph without etcd. To wait for those machines would stop the output. To leave its end in doubt after every loss of an output's machines was [103](103-output-catches-up-for-ever.md).

**Fix.** The end is in doubt only while the old tail may really be growing. That takes its head and a quorum to be out of sight, neither restarted nor forgotten, and also every node that it needs.
A node that has stayed on a machine in sight (`Plan::moved_in`) stops the rest within their links' bounds, and the schedule then gives a ceiling as before.
If an input node was among those cut off, its feed is sealed, and they never hear of the next epoch.

**Cost.** If machines die with all copies of an output and all nodes behind it, and that output depends on no feed and the run has no last round, a plain `read` exits 1 until they are back or forgotten, or the output is sealed.

**Test.** `tests/system/recovery/read_allows_for_what_cut_off_machines_saved.py`, and `CutOff` in `tests/sim/logs/catch_up_test.cpp`.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
