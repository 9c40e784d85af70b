# 5203: A resumption took its retention from an etcd that was old

**How it showed.** A run had been resumed with `--retain all`, and etcd was then restored from an earlier snapshot. `submit`, with no options, waited for the machines and for `recover`. The run got its old `--retain` back, and trimmed acknowledged input. With an empty etcd it lost its `--retain` and `--rate`.

**Cause.** The client fills in the options that are left out. It read them from etcd before any agent had compared that with the disks, and its request then counted as a new order.

**Fix.** It first lists the runs, which a coordinator answers only when it would take a submission. `run` alone still reads etcd first, since it starts the agents itself, and asks again after a recovery.

**Cost.** One more request. An option that does not suit the graph is refused only once an agent answers.

**Not chosen.** To have the coordinator fill them in would leave no moment between the two. But the latency and a guest's span follow from the rate and the graph, in the client.

**Test.** `test_a_submission_that_waits_out_a_recovery_keeps_the_runs_own_options`, in `tests/system/recovery/recovery_test.py`, seen to fail without the fix.

**Found by** a trial.
