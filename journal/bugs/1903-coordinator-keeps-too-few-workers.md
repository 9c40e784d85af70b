# 1903: A coordinator that is cut off from most workers stays, and the run stands

**How it showed.** Five workers all reach each other, and etcd. The agent with `--coordinate-only` loses its way to three of them. It takes those for dead, and the feed takes nothing until the network heals. Cut off from all five, it is replaced, and the run goes on. With two workers, one lost path stops the graph likewise.

**Promise.** The graph runs, with no operator, while the machines that take work are up and reach each other.

**Cause.** `FailureDetector::count_heads` counts the coordinator itself, though it takes no work, and it stays on a tie. `may_judge` counts it as one of two. Neither asks whether the workers that it hears are enough to go on. It is akin to 1902.

**Fix.** That of [1902](1902-cut-off-rack-takes-over.md). Only machines that take work count. A coordinator that hears just one of them gives way too, since that one may reach the others.

**Cost.** The run stands for about four seconds first.

**Test.** `tests/system/failover/workers_replace_a_coordinator_that_they_cannot_reach.py`.

**Found by** a tester of the core.
