# What one absent machine can hide from a mirror

## The problem

On three machines with one away, `recover` left every feed closed. The checker found that, and the promise was withdrawn instead.
A feed should stay closed only if the absent machine could hide an acknowledged round, so we worked out when it could.

## When it can

A round is acknowledged on two of three. If both machines that are present lack it, one of them once had it and has forgotten. A process does not forget.
One that has restarted may have an old disk.

| the two that are present | can the third hide a round? | the feed |
|---|---|---|
| include the head, still running, and etcd is current | no | reopens, as before |
| are both still running | no | reopens; after `recover`, this is new |
| otherwise | **yes**: one's disk is old, and the other lagged or is not heard | waits, and is named |

The last row cannot be bettered. `tests/sim/recovery/recovery_test.cpp` builds that history: two disks that end at round 1,000, just as a power cut there would have left them,
and 2,000 rounds acknowledged. The model's `BUG_LET_ABSENCE_TAKE_THE_LAST_ALLOWANCE` is the same. Counts in etcd and the graph's progress are lower bounds, and
cannot show that there was no more. So a power cut from which one of three does not return needs that machine, or `seal --accept-loss`. With five machines it needs neither, [unless etcd is lost too](../bugs/581-old-disks-hide-an-epoch-among-five.md).

## Why a recovery had counted everybody as restarted

We first took it for laziness: the agent drops its share of the run, and with it how far it had got. That part was easy, and the process now keeps it.

But etcd may have lost a *seal*. One made by vote takes in rounds that the head never acknowledged, and readers get them as soon as it is in etcd, before any disk has the plan.
A running head that then ended the segment at its commit mark would take those back. So after a recovery:

- the old rule is tried first, and the processes' memories are used only if it gives no end;
- the head has one vote, and nothing that can be read is cut off;
- a helper's copy counts towards a seal only once its own disk has the plan that names it, so that a recovery finds it.

`tests/unit/coordinator/logs/seal_histories_test.cpp` puts every history of three rounds before this rule. It is not in the Promela model, which has no recovery.

## Left as it was

- **Two absent disks** may have run a later epoch by themselves. For a tail that was open it takes one of its members among them. We could ask for the head or two members,
  by having two disks record each fence. But among 512 feeds nearly every machine is some feed's head, and one closed feed stops the graph.
- **Drained machines count as unheard.** That looked like an oversight, but a drain gives way when fewer than two others are up. `recover` now says so, and `forget` settles it.
- **`forget` refuses a machine that is up,** since a machine that calls is back in service at once. The one thing to forget about such a machine is a disk that it no longer has, and that works.
- **A seal that only takes a machine back in still closes the log if etcd dies in the middle.** The head must stop before the end is written, and if that write gets no answer, nobody knows whether the
  next epoch exists. To go on in the old one could give a round two values. A cure needs a successor that is tentative until the head enters it, and a seal that can weigh two epochs at once. It is not built.
