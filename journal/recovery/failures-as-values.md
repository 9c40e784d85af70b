# Failures travel as values

**Problem.** Ten places decided by reading a sentence that another file had written, so to reword a message changed what the cluster did, and no compiler or test said so.
A stage's own words were part of two of those sentences: one that threw "… is not deterministic" had its lost output treated as such.

| was read from words | now |
|---|---|
| what a machine lacks, for which node, in which round | `Shortage` |
| which node crashed in which round, and whether a replay differed | `FailureCause`, in reports and at the end of `Plan` |
| that a source could not be started | `lacks_processes`, which the agent works out |
| a wrong key, version or cipher | `Rejection`, on the connection |
| a node's failed call | `FailedCall::error`, and `std::system_error::code` |
| which problems `recover` prints | `Topic` |
| the run and log that a drain waits for | `needed_by`, `needed_log` |
| a read-only key | `Answer::needs_full_key` |

**Not chosen.** A struct in place of `on_close`'s string, or of each of status's problems. Dozens of callers of each need only the words.

**Cost.** A run that failed under an earlier release has no cause in its plan. If all copies of some of its output are then lost, the node that crashed is not stopped short of that round when it is made again.
To fill the cause in would keep the parser for good.

**Left.** etcd tells a lapsed token from a refusal only by its words, so `etcd_gateway.cpp` reads those.
