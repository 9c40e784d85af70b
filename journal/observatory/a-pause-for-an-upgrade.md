# A pause for an upgrade

## The problem

An upgrade meant stopping every run, which ends the receivers' bookmarks, and so lost the sky until the runs were submitted again. Stopping only the agents was no better: a restarted machine's word does not show where a log ends,
so a feed waited for any that stayed off ([793](../bugs/793-feed-waits-after-a-power-cut.md)). And a new agent relabelled its folder before it had read etcd, so a release that did not start could not be taken back.

## The rule

Close every log while its head is alive, write that the cluster is paused, and let the receivers bridge the time. An agent writes nothing while the record is paused or names another wire (`cluster/pause`).

| decision | also considered | why not |
|---|---|---|
| All agents change at once. | Two wires in one program; or a bundle of releases, as TigerBeetle has. | Both keep code for old programs, to shorten a gap that the receivers hide. |
| Closing the logs is only in the coordinator's memory, for as long as a client asks. | A stored phase for it. | A command that died halfway would leave the logs closed, and one more phase would meet the recovery's. |
| It first waits until no log is being sealed. | Close all, and see. | One feed that waits would then stop all the others for ten seconds, for nothing. |
| The client ends the pause, by one write, and the agents start as after a power cut. | The client tells one agent to take over. | That is a second way to become coordinator, and the agent would need its folder converted first. |
| An agent that has served exits with 1. | With 0. | The Slurm script takes 0 for a clean stop. No process may serve on both sides of a pause, since it would take the new map for an old etcd. |
| An agent of another wire waits for `pause --undo`, even if nobody serves. | It takes over once the pulse has stopped. | A machine that was upgraded early would win the next failover, and lock the rest out. `run` has no such machine, and leaves the wire out of its record. |
| A request names the last record that its client saw. | A ticket, as other orders have. | The coordinator exits before it can answer, so every request is sent again, perhaps after the pause has ended. One number settles that. |

## A run's own options

At first a run that was submitted again got only the options given then, since leaving `--retain` out was the documented way to keep everything. But mending a source takes a submission, and one that forgot `--retain` filled the disks, and then lost sky.
Now what is left out stays (`client/run_wishes`), `--retain all` ends the trimming, and `submit` says which retention it kept. The price: a script that relied on the old rule goes on trimming.

| also considered | why not |
|---|---|
| Refuse a submission that leaves out what the run has. | It breaks every script of either kind, and the operator must look the options up at night. |
| Have the coordinator fill them in. | The latency and the table's expiry are checked against the graph, in the client, and `run` submits before any agent is up. |
| Keep `--rounds` too. | A run that is done could then be resumed only by naming another end. |

## The key

etcd's values are signed, so a new key means signing each again, in more writes than one transaction holds. The first write gives the record a signature that neither key accepts as a record, and the last gives it the new one.
Signing the rest first was the first plan; an `--undo` with the old key after an interruption would then have found no graph.

An agent puts back a record that a stranger has overwritten, from up to 32 writes deep. One that was off during the change, and has the old key, would so have restored the paused record over a live cluster.
Deleting the key first would make it suspend the cluster instead. Never to put a paused record back was the first answer, and left a paused cluster open to one stray write.
Now the change begins with one more write, signed with the old key, under which no agent looks.

## What it gave

`tests/system/cli/upgrade_loses_no_sample.py` makes the next release by changing one byte of the program, so it needs no second build. `tests/sim/failover/pause_test.cpp` strikes with seven faults at nine moments, and `tidelock_sim --upgrades` with ten at any.

`bench/pause.py`, five agents on three cores of a host at a load of 100, three times: the pause 0.24 to 0.31 s, the restart 0.08 to 0.17 s, the undo 0.25 to 0.27 s, and new output after 1.37 to 1.77 s more. The usual cold start is most of it.

600 agents on all 32 cores, which other work had loaded to 160 before, and to between 200 and 430 with them:

| | pause | exit and start | undo | new output | in all |
|---|---|---|---|---|---|
| 1 | 5.7 s | 10.4 s | 5.4 s | 12.2 s | 33.7 s |
| 2 | 1.7 s | 5.6 s | 2.4 s | 24.8 s | 34.4 s |
| 3 | 9.4 s | 6.0 s | 6.0 s | 31.0 s | 52.5 s |

The graph had four feeds, and no receivers. An idle host was not measured.
