# What the operators found

The first hunt had one run, and nobody who touched it. Twelve faults got past it, all in what a person does next: submitting again, draining,
restoring etcd. Named runs and `recover` were written to end those. This is what happened when simulated people were let loose on that new code.
[docs/simulator.md](../../docs/simulator.md#operators) has the checks.

## A second kind of trial

The first hunt's referee trusts one plan to say who holds what, and here the plan is the thing that gets lost. So the operators have a trial of their own. It
counts copies on all drives by their bytes, whatever any plan says, and holds each write to etcd against what clients were told. The two share the faults that
destroy nothing.

Commands overlap, so "was this stop undone?" cannot be answered by order of asking. Each plan names its submission, and the rule became: no submission may be in
force that had been answered before a confirmed order was asked for.

## Faults of the system

In the first run, `recover` never ended. With that mended, 71 of 1,200 seeds failed, then 17, and then 6 of 2,000.

| what happened | why | now |
|---|---|---|
| `recover` began again as it finished. | The request looked at the next phase, and not at the present one. | It looks at the present one. |
| Acknowledged rounds, deletions and whole runs were lost. | A snapshot taken while suspended was restored. The coordinator went on in the same term, so its leap seemed to include all that the disks knew. | A recovery begins a term, and so does a coordinator that finds its own past. |
| A deposed coordinator wrote over the suspension. | A restored etcd gives out the same revisions again, so its compare-and-swap matched. | Each swap also requires a key named after its term. Readers now and then ask for the value, and not only whether it has changed. |
| A feed went back to an earlier round, with its disks whole. | etcd was emptied, and then restored from a good snapshot. Agents that had dropped their roles were handed them again. | An agent that has left service accepts only a map from after a recovery. |
| A reader ended at 49 with 67 saved. | A run that was done was taken to end at `--rounds`, which a resumption had lowered. | A machine must confirm the end, and the plan keeps the most that was ever asked for. |
| A recovery brought back old options. | A stop given to the restored etcd carried them, and won as the later order. | State and options are merged apart. A resumption is confirmed only once the disks have it. |
| Feeds stayed closed for good after two disks had been replaced. | A swapped disk stayed unheard for ever, and `forget` refused a machine that was up. | A lone one is dropped, and `forget` gives up the former disk. |
| A run never got its redundancy back. | The merged plans listed checkpoints that had been let go long before. | One that no disk has leaves the list, once every machine has reported. |
| An agent was sent a patch that did not fit. | Its coordinator had suspended the cluster itself, and patches to the lost maps were still on their way. | The agent dials again. |

Four more came from reading the code while chasing those, and no seed was traced to them alone:

- Two recoveries from one snapshot could choose the same epoch.
- A graph could be deleted from etcd, with the last run that had it, between its upload and its submission.
- Status showed a trim that only one disk had.
- The latest run stayed the latest when a machine that had been away brought its tombstone.

## One seed in a thousand

That many still failed, which is too many for a CI that runs 500.

**A deleted run came back.** A tombstone was saved by the machines that were up at the deletion, and never again. Disks were replaced in turn,
each time with a clean status, until none had it, and then an old etcd was restored. Three cures were weighed, and only the last was built.

- *Check a deleted run like any other, whenever one of its holders comes or goes.* Every machine holds it, and checks go at four a second. With a thousand
  tombstones, any restart would leave status in doubt for four minutes.
- *Have agents report a digest of their tombstones, and fetch those that they lack.* That is a second way for a plan to reach a disk, and each file needs a position in etcd's history.
- **Open the run again when fewer than two of its holders are undisturbed** (`src/coordinator/runs/tombstones.hpp`). Two is what a recovery needs, since
  it may do without one disk. Status and `drain` wait for it. A restart of the whole cluster still checks them all, as it does the other runs.

**A deleted run kept its room.** A machine that has a run's graph and not its plan mentions the folder, but it looked for such folders only when it started.
One whose disk had filled in between, and that was only paused through the deletion, kept the folder. That came from reading the code, and a test confirmed it.

**A patch did not fit, again.** An agent had map 17 of the lost history, and was sent a patch to map 17 of the new one. The checksum refused it, so nothing was harmed.
A patch now names its base by position, term and all.

**Status was clean with one copy.** A machine whose disk had been replaced took over. It counted no rounds in the open tail, and so missed no copies.
An open tail that names a replaced disk is now a problem, whatever the count.

**etcd was never recovered.** That had two causes, and one was the simulator's. It switches off machines whose disks know nothing newer, until another has suspended the cluster.
A plan that was being written outlived that power cut, so the only machine that knew was kept off for ever. Such a machine is now switched on again.
In the other, `recover` called a former coordinator for ever: etcd had been emptied twice, and had reached the same revision with another record.
Clients now read the record in full now and then.

## Planted bugs

Of the 17 in `sim/plant_bugs.py`, 11 were caught within 500 seeds, ten of them by seed 22. These six were not: a drain that forgets closed runs, or an ended run's
checkpoints; never mending a closed run; confirming an order before the disks have it; reopening a feed whose end may be hidden; and taking up old roles.
The last was a real fault, which seeds 276 and 1014 found at an earlier commit. Clients kept nearly every run open, so the trial now ends with a lull in which
a machine is serviced, and it looks for a tombstone whenever a deletion is confirmed.

At 3023a05, the first run since the quorum log, all 40 bugs of the other two kinds were caught, by seed 343 at the latest. So were 14 of these 17,
among them four of the six. The trial was then given what the other three need:

| bug | why it was missed | what the trial does now |
|---|---|---|
| A drain forgets an ended run's checkpoints. | They are tiny, and always moved before the logs. | The checkpoint lane may be half a second slow while a machine is serviced. |
| A follower ends at a stop's last frames. | The agents fence a log before any client hears of the stop. | A stop under a follower, with the control lane slow. |
| A feed is reopened though absent machines may hide its end. | Some machine that was present nearly always knew the last epoch. | A change of shift; see below. |

At e10b4b7 the follower's bug is caught by seed 322. With `--shifts`, the reopened feed fails nine more of 600 seeds than the sound code does, most by refusing
a client that resends what had been acknowledged; `sim/plant_bugs.py` cannot use that option until its seeds all pass. **The drain's bug is still missed** in 1,000 seeds,
and it is not harmless.

At a91ed78 the script caught 63 of its 64 bugs, the drain's among them, by seed 868 at the latest. It missed an audit that goes further than its input is known to, in some 2,000 seeds.
That takes a status whose count of a feed is older than that of the outputs. A stricter check alone did not help, nor did auditing while the run was being fed: none of the statuses of 60 seeds was like that.
Now the feeds' heads also report late meanwhile, and seed 40 catches it. The script used to try the first 500 seeds with nothing planted, which says nothing of seed 868. It now tries each seed that catches a bug.

More seeds, of this trial and the first, also found faults of the system:

| what happened | why | now |
|---|---|---|
| A machine kept a deleted run's graph for ever. | It had left after saving the graph and before saving the plan, and it mentions only the runs whose plans it has. | It mentions the others too. |
| `recover` waited for ever. | After a restore the cluster's record had the revision that the client already knew, so it kept calling a former coordinator. | Clients too read the whole record now and then. |
| Damaged rounds that the head still had in memory were never mended. | The gap began with rounds that were lost, and the repairer skipped to the next that any disk had. | The head says where its memory begins. |
| A client that was cut off from two machines could wait long, or for ever. | A writer's detour always went by the same follower. A reader waited out a silent head though it knew that its round was committed. | Detours take turns, and the reader turns to the other holders at once. |

## A change of shift

With `--shifts`, two machines are away for some seconds. As they return, all the others leave and etcd is lost, so the recovery hears only disks that
are behind. Five of the first 1,000 seeds failed, and 3 of 600 at e10b4b7 (7, 141 and 356), and they led to [a new design](../recovery/histories-are-not-merged.md). What their traces suggested:

| seed | check | likely cause |
|---|---|---|
| 320 | `readable` | A submission that was never answered was sent again after the recovery. It made the run anew under the same id, with feeds that opened at round 0, though the absent machines held acknowledged rounds of it. |
| 288 | `stranded` | A trimmed run stayed halted, with no checkpoint to start from, after two machines had been drained and wiped. |
| 7, 586, 977 | `orders-last` | An order was missing while only one disk was named as unheard. In 7 the other had been wiped, and in 586 the recovery had never heard of it. |

The numbers hold only for the tree in which they were found, so hunt for new ones.

## What is left

An output that is catching up (`src/coordinator/logs/catch_up.hpp`) when its run ends stays short until the run is resumed. Nothing is lost, and status now
says what to do. After a recovery without two disks, its ceiling also stays high when they return, so the resumption has to go that far.

Two machines that have seen nothing since the snapshot will serve it, if they are up before any that knows better. Nothing inside the cluster can tell them.

## Wrong guesses

I blamed the endless recovery on plan files that were merged and then offered again, and printed every merge to prove it. They were each merged once.
I blamed frames out of order on a generation that was numbered twice, but trunks already carry the recovery's number.
