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

A run that is submitted again still gets only the options that are given: leaving `--retain` out is the documented way to keep everything, and to inherit it would delete what the operator meant to keep. A pause needs no submission, and status now shows the retention.

## The key

etcd's values are signed, so a new key means signing each again, in more writes than one transaction holds. The first write gives the record a signature that neither key accepts as a record, and the last gives it the new one.
Signing the rest first was the first plan; an `--undo` with the old key after an interruption would then have found no graph.

An agent puts back a record that a stranger has overwritten, from up to 32 writes deep. One that was off during the change, and has the old key, would so have restored the paused record over a live cluster.
Deleting the key first would make it suspend the cluster instead. So a paused record is never put back.

## What it gave

`tests/system/cli/upgrade_loses_no_sample.py` makes the next release by changing one byte of the program, so it needs no second build. `tests/sim/failover/pause_test.cpp` strikes with seven faults at nine moments.

`bench/pause.py`, five agents on three cores of a host at a load of 100, three times: the pause 0.24 to 0.31 s, the restart 0.08 to 0.17 s, the undo 0.25 to 0.27 s, and new output after 1.37 to 1.77 s more. The usual cold start is most of it.
A hundred agents on those cores did not settle even before the pause, so there is no figure for 600.
