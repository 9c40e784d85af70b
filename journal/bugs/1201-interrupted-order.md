# 1201: A delayed, interrupted order undid the next

`submit --retain 500` was held up in the network, and the operator interrupted it. A plain `submit` followed, and exited 0. Then the first arrived, and acknowledged rounds were trimmed. `stop`, `delete`, `pin`, `unpin` and `drain` could do likewise.

**Cause.** The coordinator knew a late copy only of an order of which it had seen a later copy (bug 764). Nothing said when an order had been given.

**Fix.** A client draws a numbered ticket from the coordinator, and then sends its order with it. An order that would undo one with a later ticket fails, whether it arrives late or was still waiting (`coordinator/runs/order_book`).
An order may also be late on its way from the coordinator to etcd, so that the next finds nothing to do. That one now waits until the earlier write has landed or cannot.

At first the book went with its coordinator. A command that was still running gave its order to the next, which did not know what the last had taken meanwhile.
So a command now keeps its ticket, and the cluster's record has the last 64 orders, each written together with its effect. A recovery takes them from the disks' copies of that record.
Tickets first went by the map's position alone. That goes back when etcd is lost, and two seeds showed an order that was then overtaken however often it was given.

**Rejected.** To fail every order whose coordinator has changed would fail commands in each failover. The clients' clocks do not agree. The version of the map that the client had seen does not move when the later order changes nothing, as when a pin is given again.
Failing every order that any later one has passed would fail commands that merely run side by side.

**Cost.** One more round trip for each order, and the last 4,096 orders in the coordinator's memory. A command that is overtaken while it runs exits 1.
The cluster's record has a new field, of up to 5 KB, and an order that changes nothing now takes a write to etcd. One that is held across a change of coordinator and 64 other orders counts as overtaken.
The disks get that record only with a plan, so a `pin` that was given again was at first forgotten with etcd. Such an order now changes its run's plan, and waits for the disks.
A `drain` or its undoing that finds nothing to do has no plan to change, and is still forgotten then. No round depends on that.

**Tests.** `tests/sim/runs/late_orders_test.cpp`, and the cases `interrupted` of `tests/system/failover/late_copy_of_an_order_spares_the_next.py`.

**Found by** a tester of the known issues, from the cost that bug 764 recorded.

**Since then.** Every `drain`, `forget` and undoing changes the plan of the latest run, and waits until the disks have that. The test is `DrainNoMachineThatWasPutInServiceBeforeEtcdWasLost`.
