# 795: While old output is computed again, no new output is

Every copy of some old output was lost. The run went back to the checkpoint before it, mostly round 0, and new output waited until the replay had caught up.

**Promise.** B15: what can be computed again is done without, and not waited for.

**Cause.** A run has one set of nodes, and so is at one round at a time. The old rounds always came first.

**Fix.** Old and new output take turns (`coordinator/nodes/mending_turns`).

- The replay gets 2 s, and longer only while no new round could be made. It begins at the last record before the first round that is still missing.
- The graph then goes back to its latest checkpoint, until it has made what was waiting. That lasts at least 2 s, and at most eight turns of the replay, or a run with no schedule would never be mended.
- A turn that mends nothing is doubled, and one that does is halved. So a graph that is slow to start, or to reach its next record, still gets there.

In the simulator, with a replay of 20 s, new output stood for 19.8 s at a time. It now stands for under 3.

The same test showed a second cause of waiting. The plan lists the missing rounds, and so changed at every step of the replay, and a new client could not load it in a second. That list is now shortened ten times a second at most.

**What that missed.** A tester still saw new output stand for 10 to 24 s. Every turn began at the same place, so the turns doubled until one was long enough for the whole replay. There were two ways to that.

- With the holders away, a whole segment counts as wanted until they are struck off. The start that was offered was the one before the segment, however much had been mended.
- Only the nearest record was offered, and the first. With the nearest gone, the replay began at round 0. With the first after lost input gone, all later output stayed lost.

`mending_starts` now looks at which records there are, and also offers the last before what is still to be computed. A turn that gets nearer to the missing rounds counts as one that mends.
In the simulator both cases stood for 20 s, and now stand for under 3.

**Not chosen.** A second set of nodes would hold nothing up. But machines that are sized for one have neither the memory nor the network for two.

**Cost.** Mending takes at least twice as long beside a live run, and each turn rewinds every node. New output still comes in bursts, a turn apart. Where records are minutes apart, so may the turns be.

**Tests.** `tests/sim/logs/mending_in_turns_test.cpp`, and `tests/system/logs/new_output_goes_on_while_old_is_recomputed.py`.

**Found by** the list of promises, as the known limit W12.
