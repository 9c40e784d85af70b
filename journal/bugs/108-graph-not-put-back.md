# 108: `recover` did not put back a graph that etcd had lost

A graph's key was deleted from etcd. `recover` found that, rebuilt the records and exited 0, but `pin` went on failing with "cannot fetch the graph from etcd".

**Cause.** A graph is uploaded when a disk offers a plan, and a disk offers only what the map does not cover. The plans that etcd still had were all fenced in the first step,
and then covered the disks'. So only the run that happened to be asked for first got its graph back.

**Fix.** Such a plan is marked `may_lack_graph`, and covers nothing until a disk has brought its graph, or that has been uploaded for another run.

**Test.** `LostGraphs` in tests/sim/recovery/lost_keys_test.cpp.

**Cost.** A recovery from a snapshot takes one more offer for each distinct graph. The plan's encoding has changed.

**Found by** the review that listed the known bugs at c29404f.
