# Orphans get a cell of their own

## The problem

A machine had one cell of a run, so one that took in a failed machine's nodes took its own back too. [On 150 real machines](../frames/faults-on-real-machines.md) a rack of ten sent 45 nodes back, where it had about 26. A drain did the same.

## The options

| way | against it |
|---|---|
| Give orphans only to machines that have no nodes. | There may be none, and a rack needs ten. |
| Let a running cell take in nodes. | Its region, bells and scheduler are laid out once. A link between an orphan and its host would need a history and repeats inside one ring. |
| Restart the host from a snapshot taken on the spot. | It still stops, and loses its history and its connections. |
| **A second cell beside the first.** | Links between the two go through the relay. |

Only the last was built. A generation begins at most one cell on a machine, so the machine and the generation name it, and a trunk's greeting had both already. The plan gives that generation for each node.
Two cells of one machine are joined by an ordinary trunk, so credits, histories and cycles needed nothing new. An agent reports which of its cells are sound, so a lodger that dies, or finds no memory, leaves its host's nodes alone.
No cell outlives its agent, so it does not matter that stored plans listed them by machine.

**At most four.** For a fifth, the smallest but the oldest goes back and joins the new one. To send the orphans elsewhere instead would overrule the placement by load, for as long as the run lasts. Four is a guess; no other number was timed.

## What it gave

Five agents with a cycle of ten nodes (`tests/system/failover/sound_nodes_test.py`): a lost machine took six nodes back, and now takes its own two.

These are 38 agents on four cores of a host at a load of 60 to 170, by turns. "Before" is the same build with the hosts sent back. The gaps there show the load, and little else.

| | nodes of sound machines that went back | longest gap, s |
|---|---|---|
| shallow links, before | 2, 2 | 0.98, 0.46 |
| shallow links, now | 0, 0, 0 | 1.10, 0.55, 0.96 |
| deep links, before | 3, 85 | 3.1, 22.9 |
| deep links, now | 0, 3, 0 | 2.7, 3.2, 2.0 |

The 3 were at a load of about 150. Our guess is a starved machine that was set aside; it was not traced.

**Eight later runs were far worse:** 78 to 84 sound nodes went back in each, where the earlier build, by turns with two of them, gave 2 and 6. Slow machines had begun to be relieved meanwhile.
In four of the six whose logs we read, the coordinator set its own machine aside as slow to reach, and in five, starved coordinators then replaced one another.
In the one such rewind that we traced, three nodes had to move, from round 6,400. Their newest snapshots on other machines were at 3,584, and the histories began at 4,256, so 90 nodes went back.
Snapshots are copied only on the coordinator's order, so one that stalls for over 2 s lets the copies grow older than the histories. Pushing them unasked should cure that, and was not built.

## What it costs

Four agents on four cores ran 155 small nodes flat out, and one was killed. These are µs of CPU for a round afterwards, by turns, in two sittings. Before the kill it was 220 to 236, and then 226 to 260.

| | first | second |
|---|---|---|
| hosts go back, and have one cell | 238, 246, 222 | 276, 262, 255 |
| a cell beside | 259, 254, 264 | 273, 280, 286 |
| the same, with the new cell left to the kernel's scheduler | | 252, 269, 306 |

So a crowded graph pays 6 to 10% more CPU while it has lodgers, and its top rate fell by about 12%. We guessed that two schedulers on the same cores were the cause, but the third row gained nothing sure.
That leaves the links between a host and its lodgers, which placement still counts as local. They crossed the network before the failure, and now cross a socket to the same agent. A copy from ring to ring would save that, and was not built.

## What the simulator found

In a storm nearly anything excuses a rewind, so the rule has trials of its own: `--confined`, in fair weather, with cycles, racks, drains and second faults during a recovery.
Ten of the first 540 failed, and none for its cells. In each a sound machine had been set aside.

| the sound machine | now |
|---|---|
| Its cell had ended, and the rewind was waiting for a roll call. Its watchers missed it. | Nobody watches a cell that the plan has ended. |
| It headed a log whose commits had waited for two lost members. | That wait is not held against a head. |
| It was the first to be late for a coordinator that had been cut off. | Nobody is accused while half are at least halfway to being late. |
| It was the only peer of a silent machine, and was charged with their round trip. | If the coordinator misses that peer too, only the peer is charged. |

After those, 400 fresh seeds passed. Each planted bug is caught by `confined`:

| bug | first seed |
|---|---|
| a machine goes back with the nodes that it takes in | 1 |
| a node's death ends every cell of its machine | 1 |
| cells pile up | 15 |
| the oldest cell makes room for a new one | 15 |

## What is left

- A cell that loses a node goes back whole. So a rebalance takes back the nodes that stay behind, and so does a lodger that goes home from a cell which it began together with its host's nodes.
- All that follows from a plugin's node [still goes back with it](confined-recovery.md#choices), and so does a writer whose history is too short.
