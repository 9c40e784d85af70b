# A run's records are a Merkle tree, and an ended run is closed

## The problem

The cluster and its one run were a single value in etcd. An outside review reproduced twelve faults, and most had that cause.
The next `submit` replaced the value, so the last observation stayed on the disks with nothing to say how its files fitted together.
A stopped run got no orders, so `drain` emptied a machine of its logs and not of its checkpoints. And the value could fill, at 1 MiB.

We wanted any number of runs, several at once, with ended ones served and mended like live ones. And 1,000 ended runs of 512 feeds,
which is half a million logs, must cost a failover nothing.

The options below were weighed on paper and by etcd's documented limits. Only the chosen ones were built.
[What the simulator then measured and found](../testing/what-the-seeds-found.md) is told separately.

## Which runs the agents know about

| option | why not, or why |
|---|---|
| Every agent follows every run. | Half a million layouts in each agent's memory, and about 1,700 logs in each report, 40 times a second. |
| Ended runs get a lighter service of their own: a reader, a scrubber and a repairer for closed files. | A second copy of the hardest code, which would be run far less often than the first. |
| **An ended run is closed, and opened when there is work to do on it.** | Chosen. An open run is a live run with no nodes, so there is one path. |

A run is opened by a reader or a question; by one of its machines coming, going or being drained; and for its turn at the scrub.
`src/coordinator/runs/working_set.hpp` has the rules. The set of open runs is itself in etcd. Keeping it in the coordinator's memory
would have saved two writes for each opening, but then "this report is about the present map" would have needed a second counter.
The price is that the first read of a closed run waits for a write to etcd and for the machines to list their files.

Closing needed one change to the log. An ended run used to keep its tails open, each bound to two processes. Two routine reboots later, the loss of one disk
would have left a finished feed unable to show its end. Now a tail that nobody writes to is sealed and left **idle**, so its end is in the plan.
That also removed the special state in which an output's head refused frames after a stop.

## How a run lies in etcd

etcd allows 128 operations and 1.5 MiB in a transaction. A power cut changes all 513 logs of a run at once.

| option | why not, or why |
|---|---|
| One key for each log, changed in place, as many as fit in each transaction. | Fine for seals, which are independent. But a run's start and a recovery must change all logs or none, and each would need a half-done state of its own. Every record would also need a signature, and a way to refuse an old one. |
| Two slots for each log, and a bit in the run's record. | Atomic, but the bits cannot be worked out from the plan, so they would have to travel with it. |
| **Records named by their hashes.** | Chosen. Writing one changes nothing until the cluster's record names the new root, so a change of any size is atomic. What to write and what to delete is the difference of two sets of keys. One signature covers the tree. |

Transactions nest, and the 128 is for each level, so up to 4,000 changes go in one. A log's older segments are in pages of 512 epochs.
A client asks only for keys written since it last looked.

## A thousand runs of 512 feeds

`tests/sim/runs/many_runs_test.cpp` observes one run on five simulated machines, and copies its records and files under new ids. Beside those, a live run has
a reader. Then the coordinator's machine is lost for good, with its disk. At 3023a05, one seed, in simulated time:

| ended runs | gap in the output | etcd at rest | in the 2 s of the failover | while mending | until all is mended |
|---|---|---|---|---|---|
| none | 500 ms | 23 calls, 0.3 kB/s | 60 calls, 32 kB/s | 66 calls, 26 kB/s | under 1 s |
| 1,000 of 2 feeds | 502 ms | 23 calls, 0.5 kB/s | 71 calls, 85 kB/s | 59 calls, 26 kB/s | 251 s |
| 1,000 of 512 feeds | 506 ms | 23 calls, 0.3 kB/s | 74 calls, 434 kB/s | 43 calls, 271 kB/s | 1,258 s |

Calls are for each second. The failover's window ends after the first ended run has been opened to be mended, which is what the extra bytes are.
Each run has only two rounds, so the last column is bookkeeping alone: 1.3 s a run. The simulator charges nothing for the coordinator's own
processor time, so this shows that no failover *waits* for the past, and not what the past costs to compute.

The full size takes an hour of one core, nearly all of it in encoding reports of 513 logs, so the tests have 150 runs of 2 feeds and 8 of 64. For the rest:

    build/tidelock_tests --gtest_also_run_disabled_tests --gtest_filter='ManyRuns.*'

Before the quorum log, four runs of 512 feeds had broken the test's limit on calls in a failover. With it they make 65 against a limit of 90, and
`kFailoverGrace` is as it was. The earlier excess was not traced.

## A wrong guess

Each request is applied to every proposal until etcd's map shows it. We let that go on until the answer had been sent.
The simulator's seed 1160 had a drain and its undoing waiting at once: they took turns, with a rewind each millisecond.
A request that is done now stays done.
