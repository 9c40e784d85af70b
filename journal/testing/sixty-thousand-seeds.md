# Sixty thousand fresh seeds

**The problem.** The aim was 20,000 fresh seeds of each of eight modes. With the usual build that takes about 2,300 core-minutes, and we had some 600. **The aim was missed.**

## Making a seed cheaper

We expected one hot spot, such as a checker or the log lines. The profile is flat: about 17% allocates, 10% unpacks MessagePack, 6% is checksums, and no function has over 6%. Most of it is the real agents and coordinator, which report and steer every 25 ms.

| build | CPU seconds for 16 seeds of `--operators`, one run each on a busy host |
|---|---|
| as usual | 11.8 |
| with a free list for each size in place of `malloc` | 9.9 |
| that, and `-fprofile-use -flto -march=native` | 6.0 |

All three print the same tallies. The last takes an hour of CPU to build, so it is no target of the project. Rarer reports were not tried, since they would test another system.

## What ran

52,500 ran at b6d18e0a, and 6 failed. 9,400 later ones ran with the remedies below, on top of 6e3b8f30, and one failed. None ran on a later commit.

| mode | seeds | at b6d18e0a | with the remedies | failed | CPU seconds each |
|---|---|---|---|---|---|
| plain | 2710000000 to 2710007749 | 6,600 | 1,150 | 1 | 0.21 |
| crowded | 2711000000 to 2711007749 | 6,600 | 1,150 | 1 | 0.45 |
| operators | 2712000000 to 2712007749 | 6,550 | 1,200 | 1 | 0.41 |
| shifts | 2713000000 to 2713007749 | 6,550 | 1,200 | 3 | 0.41 |
| analysts | 2714000000 to 2714007749 | 6,550 | 1,200 | 1 | 1.35 |
| sources | 2715000000 to 2715007749 | 6,550 | 1,200 | 0 | 0.14 |
| racks | 2716000000 to 2716007699 | 6,550 | 1,150 | 0 | 0.22 |
| guests | 2717000000 to 2717007699 | 6,550 | 1,150 | 0 | 0.37 |

## What failed

None lost a round or gave a wrong byte.

| seed | what happened | the remedy | the test |
|---|---|---|---|
| 2712001786, operators | A cluster of one machine confirmed a deletion. It grew, lost etcd, and was recovered without that disk, so the run was back. | Such a cluster carries an order out, but says that only one machine knows, and exits 1. | `AMachineThatIsAloneConfirmsNoOrder` |
| 2714001907, analysts | A power cut undid the removal of an old plan and of trimmed output. The tombstone ended that epoch at 0, since the disks had been asked after the trim. So the deleted run came back, as an empty fork. | A tombstone covers output that was trimmed, and replaces earlier plans in its own folder. Either alone mends the seed. | `CoversOutputThatWasTrimmedBeforeTheDisksWereAskedForItsEnd`, `ReplaceTheEarlierPlansInTheirOwnFolder` |
| 2710002608, plain | Of three machines one was set aside, and the other two were cut off from each other. Each gave way as coordinator after 1.3 s, before the 2 s that would have taken the third back. | It is taken back as soon as no log could open without it. | `NeededStraggler` |
| 2711002369, crowded | A run had ended, and lacked its third copies for two minutes while a machine stayed aside. | With no run under way it is taken back, unless ten others are left. | the same |
| 2713003921, shifts | A member that had saved no plan took a run while alone on an emptied etcd, and the next recovery refused its disk: the cost of [590](../bugs/590-lone-machines-run-is-recovered.md). | The others' plans name its disk, so it is no stranger. | `AMemberThatHadSavedNoPlanIsNoStrangerForHavingRunAlone` |
| 2713006284, shifts | A run was deleted while two disks were unheard. Those had sealed output beyond what the deletion knew of, so it was kept as a fork. | None. By its trace that is [the rule](../../docs/limits.md#data), and the simulator's judge allows for it only if the other history has opened a log. The judge was left as strict as it is. | |
| 2713007673, shifts, with the remedies | Two histories of a run with no feed were joined. The one whose output was kept ended at 65, and the other had trimmed to 67. The joined output began at 62, so a trim that status had shown was partly undone. | None. It was found last, and has no test. | |

The second to fifth passed at b6d18e0a once their remedies were put in. The first was not run again.
Each test was seen to fail without its remedy, but for `ReplaceTheEarlierPlansInTheirOwnFolder`, which needed [a second case](where-the-checks-look-away.md) for that.
