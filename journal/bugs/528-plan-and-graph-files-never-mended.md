# 528: The plan and the graph of an open run were never mended

A bit flipped in that file on two disks, and status stayed clean. When the third disk was lost with etcd, `recover` did not find the run.

**Cause.** Both were read only when the run was opened, and the latest run is never closed.

**Fix.** An agent reads one open run's plan back every three seconds, and each graph every ten or more. A file that is damaged or gone is written again.

**Test.** `tests/system/disks/plan_and_graph_are_scrubbed.py`, both cases.

**Cost.** Those reads.

**Found by** an independent tester of the operator's tools.
