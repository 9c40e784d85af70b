# Fourteen seeds that failed

**The problem.** At 66fdb0d fresh seeds failed nine times as often as before the fixes that led up to it. A seed means the same run only at the same commit, so each was traced there.
Each remedy was then tried there by itself, but for the two that change a report or the plan, and so reshuffle every seed. Each fault has a test that needs no seed.

| seeds | what happened | the remedy | the test |
|---|---|---|---|
| 351300111, 351301454, 351302850; 1481500303 and 1481502428, crowded | The head of an abandoned tail returned, and rounds that only it had counted as saved. | They are copied first: [861](../bugs/861-returning-disk-counts-as-saved-at-once.md). | `ReturnedOutput` |
| 175800293, shifts | A fork had saved more output from the same input, and the run ended short of what its readers had had. | The run computes those rounds too. | `ARunDoesNotEndShortOfWhatItsForkHasSavedFromTheSameInput` |
| 175800392, 175802268, shifts | A layout named one epoch twice, and a machine obeyed only the first mention. So a copy was never made. | Its duty is all that the mentions ask. | `ATailIsCopiedThoughItsEpochIsAlsoListedAsAbandoned` |
| 175800425, shifts | Torn records at the end of an abandoned tail passed for rounds that a deletion had not known of, and the run came back. | A report says how far the files of every epoch go, and not only the tail's. | `ATornEndOfAnAbandonedTailDoesNotBringADeletedRunBack` |
| 213000922, analysts | Two versions' outputs were swapped before their trims were compared, so each trim was judged by the other's orders. | They are compared first. | `ATrimIsNotUndoneByARetentionThatWasAskedForInFullKnowledgeOfIt` |
| 1102500095, operators | A blank machine, alone on an emptied etcd, confirmed a resumption. No recovery waits for its disk. | A cluster of one machine confirms none. | `ABlankMachineThatIsAloneOnAnEmptiedEtcdConfirmsNoResumption` |
| 351303377 | One member could not read its marks, and the feed waited though enough others could. | Only that member's word is left out. | `MarksThatCannotBeReadAreDoneWithoutIfEnoughOthersCanBe` |
| 1799302944, sources | The same, with too few others: [860](../bugs/860-damaged-marks-hold-a-coded-feed-up.md). The feed is right to wait. | The simulated operator forgets the absent machine, but only if the drives' own bytes show the damage. | |
| 1102502151, operators | A machine that came back late brought a fork, after the simulated operator had dealt with forks. | The operator deals with that one in the same way. | |

**The wrong guess.** 861 had been left open as a corner of restoring backups. It was more than a third of the failures, and needs no backup at all.

**Afterwards,** one fresh seed of 8,800 failed. Two outputs had lost rounds, and input between them was lost too, so each needed a replay from a checkpoint of its own. The second never began, since only a change to an output's own list of rounds was looked at.
`TwoOutputsAreMendedFromACheckpointEach` shows it. Our first guess, that the later checkpoint was barred, changed nothing.

**Later fresh seeds** found two more, in 15,400 over several commits: 3,200 plain, 3,000 with sources, 2,800 in racks, 1,400 each crowded, with operators and with shifts, and 1,100 each with analysts and with guests.

| what happened | the remedy | the test |
|---|---|---|
| A rack was away, and had the only sound shards of a few rounds. So no copy of that segment could be completed, and its other rounds were never given the second shards with which they outlast another rack. | Such a hole counts as one that is lost does. | `ARoundThatOnlyAnAbsentOneHasLeavesNoOtherRoundToASingleRack` |
| A source with no standby died on a machine that was cut off from etcd for good. Its successor is a client, and could not find the log. | It asks through its agent: [766](../bugs/766-machine-cut-off-from-etcd-stays-down.md). | `CutFromEtcd` |

An earlier note said that the tail of a log on a pair of machines that cannot commit should be sealed. We could not make that stall again. A pair was given nine lasting faults, and then joined by others in six ways.
It went on, or was reopened wider, except where no two machines with room could reach each other, or the newcomer was itself cut off from one of the pair.

One of CI's own seeds then found a recovery that never ended. A plan was being written when etcd was lost, and reached the disk after the recovery had taken that run in. The machine offered it, the coordinator had no need of it, and so the map did not change.
But the machine judged its files only when the map changed, and went on offering. It now judges such a file at once. `LateWrite` is the test; 3 of its 26 moments fail without the fix.

A change elsewhere then failed the test of a slow disk that should keep its own log. That was no bad luck: 10 of 16 other seeds failed it too. The disk lost its head 1.7 s after its other logs, while it was still working off what had been queued for those.
A flat 3 s for that mended 8 of the 10, but held up a run with shallow links. It now gets as long as a recovering cell does, which follows from the links, unless its backlog is full. With that rule the disk kept its head on each of seeds 1 to 40.
Nine of them failed the test for another reason: the output's head had begun away from its node, and moved there at 10 s, with a pause of 3 ms.
