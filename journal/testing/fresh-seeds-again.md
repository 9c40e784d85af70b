# Fresh seeds again

**The problem.** [The last hunt](sixty-thousand-seeds.md) fell short of 20,000 fresh seeds of each of eight modes, and left two failures. Those are mended. **The aim was missed again:** no one commit has had 20,000 of each.

## What ran

A seed costs 0.4 CPU seconds in the quick build, so the aim takes 32 idle cores for 35 minutes. The hunt had only the cycles that other work left. The profile is still flat: of `--analysts`, the dearest mode, 13% unpacks MessagePack, and no other function has 4%.

No seed counts twice. Failures are in brackets. The protocols' last planned change is in 50c734f4.

| commit | plain | crowded | operators | shifts | analysts | sources | racks | guests | all |
|---|---|---|---|---|---|---|---|---|---|
| 40bcf3a5 | 3,150 | 3,150 (1) | 3,150 | 3,150 (1) | 3,150 | 3,100 | 3,150 | 3,150 | 25,150 (2) |
| six builds in between | 4,500 | 4,500 | 4,500 | 4,500 (1) | 4,500 (1) | 4,550 | 4,500 | 4,500 | 36,050 (2) |
| 50c734f4 | 2,450 (1) | 2,450 | 2,450 | 2,400 (1) | 2,400 (1) | 2,400 | 2,450 | 2,450 | 19,450 (3) |
| ac63b454 | 2,300 | 2,300 | 2,300 | 2,350 | 2,250 | 2,350 | 2,350 | 2,300 | 18,500 |
| b7af2c54 | 400 | 400 | 350 | 350 | 350 | 350 | 350 | 400 | 2,950 |
| 2ac4b1c9 | 4,300 (2) | 4,200 | 4,200 | 4,250 | 3,750 | 4,350 | 4,300 | 4,250 | 33,600 (2) |
| all | 17,100 (3) | 17,000 (1) | 16,950 | 17,000 (3) | 16,400 (2) | 17,100 | 17,100 | 17,050 | 135,700 (9) |

Batches of 50 that ran out of their 15 minutes on the crowded host are not counted. Two did, both of `--analysts`, and passed when they were given cores.

## What failed

The first two are the last hunt's, and the last is one of CI's.

| seed | what happened | the remedy | the test |
|---|---|---|---|
| 2713007673, shifts | A trim gave way to a retention that would not have kept those rounds. It was compared with the shortest that the run had ever trimmed under. We had blamed the outputs' different ends. | Each log notes the retention of its last trim. One number for the plan would still be wrong while one log stands still. | `ATrimGivesWayOnlyToALongerRetentionThanItWasMadeUnder` |
| 2713006284, shifts | A deleted run came back with output that the deletion had not known of. That is the documented rule. | **The judge was wrong.** It now allows for rounds that were sealed beyond every drive that was up at the deletion. | `SparesLaterRoundsOfAnEpochThatItKnew` |
| 2713007933, shifts | An old etcd was given a longer retention, for input that the absent machines had deleted. The joined run called that lost. | See below. | `ALateRetention` |
| 2711008731, crowded | An output was abandoned though both followers lived. The head was gone, and the next round had decayed on the one that had it. | **The judge was wrong.** It now allows for that, if the drives show it. | `ARoundThatHasDecayedOnTheOnlyFollowerThatHadItIsMadeAgainWithoutTheHead` |
| 2714011792, analysts | An agent did not ask etcd for the new coordinator, as an earlier call still hung. It missed the roll call, and a second run rewound. | It asks afresh when its coordinator hangs up. | `ACallThatStillHangsKeepsNoMachineFromTheNextCoordinator` |
| 2713012022, shifts | No run had started when etcd was lost. Two blank members recovered it as a new cluster, which refused a third. | Such a disk suspends etcd under its own cluster's id. | `IsNotFoundedOnAnEtcdThatAMemberHasSuspended` |
| 2710016572, plain | A seal had rounds copied to a hung disk, lost their source, and ended before them. When they landed, that disk passed for one that had been away. The feed was sealed again; fed meanwhile, it forks. | The tail remembers how far it ever had rounds copied. | `DoNotPassForADiskThatWasAwayDuringTheSeal` |
| 2714016160, analysts | After a recovery, status counted an unacknowledged record as saved, and then missed it for good. | An epoch that was sealed after all those in doubt counts only to its end. | `DoNotCountAsSavedBecauseAnEarlierEpochIsInDoubt` |
| 2713017524, shifts | A stop was confirmed while the run went on. A disk had just brought an older resumption, from a clock two hours ahead. | An order that is overruled like that before its answer is carried out again. | `AStopThatIsOverruledBeforeItIsConfirmedIsCarriedOutAgain` |
| 2710020957, plain | One of four machines had a slow disk for good. Two sound ones were out for a moment, so an output went on with that disk and one other. A successor was named at 6.6 s and never took over, the slow machine was never set aside, and the run had not ended after two minutes. | The tail is sealed instead; see [1752](../bugs/1752-successor-waits-for-a-slow-pair.md). | `AThirdMachineNeedNotWaitForItsBacklog` |
| 2710022863, plain | A fault erased every copy of some input, while one of its machines was away and another was then lost. A read of those rounds waited for good, and did not say that they were lost. | **None; it is not traced further.** | none |
| 424, operators | etcd was restored between two of a reader's reads, and it gave up on records that were sound. | It takes three such reads in a row. | `TakeNoRestoreBetweenTwoOfTheirReadsForDamage` |

Each remedy's test was seen to fail without it. The two for the judges state behaviour that was right already; there the seeds showed the change, with the same traces.

Compare the traces before believing that a seed is mended. A first remedy for 2713017524 was wrong, and passed only because it had changed the run five seconds earlier.
The remedies of 2713007933 and 2714016160 also change their runs early, and 2714011792 and 2713012022 were not run again. For those four the tests are the evidence.

## A retention that comes too late

Writing the test for 2713007933 showed worse than the seed had. If the machines on the old etcd had also abandoned an output, the recovery kept their shorter one, counting on input to make the rest again. That input was gone. **Saved output was out of reach, and the graph stood still.**

| option | verdict |
|---|---|
| Call the rounds lost, and excuse that in the judge. | They were deleted on an order, and it mends no stall. On paper. |
| Let the other history's trim stand, up to the last round that is gone. | It would delete earlier rounds that a disk has and the retention asks for. On paper. |
| **Mark them as reprieved.** | Built. Those that no disk has become trimmed, unless pinned. The rest are kept. |

Reprieved input is not counted on, so both versions are then kept. The one whose machines did the deleting gets the name, since it can go on.
At first a reprieve never ended, so a real loss weeks later would have been called a trim. It now ends once the rounds have all their copies. Rounds that were left before a gap stay reprieved, so their loss would still be called a trim.

An output is still trimmed no further than its own end when two histories are joined. So if a pin keeps the shorter one, rounds that the other had trimmed can be made again. That is from reading the code; no seed has shown it.
