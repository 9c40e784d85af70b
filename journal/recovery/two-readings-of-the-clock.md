# Two readings of the clock

## The problem

On 150 and on 499 real machines, ones that slowed by themselves put the run 10 to 14 s behind, and none was ever relieved. The simulator relieved every one.

## The wrong guess

Accusations are dropped while half of the agents have lately stood still for 40 ms. We took busy machines to do that all the time, and made the limit follow the links' patience.
One host has no machines that slow each by itself, so we asked 150: are they now relieved, and do the remedies set sound ones aside? That build logged every accusation, and why it was dropped.

All were still dropped. Yet the pardon that follows 5 s of starvation never came. In the next run, at most 6 agents of 150 had stood still at any accusation, or 46 flat out. The new limit was taken out again.

## The cause

One function noted when the machines were last fed, and its caller asked whether that was now. Each had read the clock for itself. A real clock moves between two readings, and the simulator's did not.
So since that rule was added, in 66fdb0d too, **no real machine had lost work for anything but silence.**

A simulated machine's clock now moves by 1 ns at each reading. With that alone, the simulator's tests of a slow card and a slow disk fail.

## What it gained

128 antennas on 150 machines, asked for 11,400 rounds/s, through the same ten faults. These are two clusters, and the second build also had orphans in cells of their own, and quicker takeovers.

| | before | after |
|---|---|---|
| the bare program | 16,284 | 15,279 |
| saved | 10,419 | 11,396 |
| furthest behind, and at the end, s | 17.8; 17.8 | 1.9; 0.5 |
| longest wait for an acknowledgement, s | 20.3 | 3.4 |
| the same, with one network at 400 Mbit/s | 5.2 | 2.1 |

## What else the runs showed

| seen | rule |
|---|---|
| A sender beside its head was never charged, and among hundreds the other sign of a slow head is always excused by some disk that lags. | A feed is charged while its whole way to the quorum is long. |
| A pause was charged by a third of the limit, and the burst after it credited in full. | The whole loss is kept, and each new worst is charged. |
| Flat out, the first remedies did harm: 11,302 rounds/s and 8 rewinds, where the bare program made 15,279. Four machines were laggards in the third second. | Nobody lags in the first four seconds. |
| One more was set aside for a feed that went at under 0.8 of the best rate, which these machines all do at times. | With no schedule a feed owes 0.4, as the run does. |
| That feed was then moved three times, each time to an empty machine that had lately been slow, and two of those were set aside in turn. | A sender that is set aside explains its own path. A doubted machine with no trunks counts as having the longest queues. |

That left a question for a third cluster: with those rules, is flat out as fast as it was with no remedies, and do five minutes keep their schedule?

## The third cluster

Every byte of every run here and above was checked. The three clusters took 385 core-hours.

| build | flat out | rewinds | bare, in turn |
|---|---|---|---|
| 0fcd699d, with the rules above | 20,663; 20,170; 20,187 | 3; 4; 3 | 23,865; 21,647; 24,343 |
| d78cf541: a laggard must have been slow for 5 s | 24,764; 20,497; 20,050 | 2; 2; 1 | 18,751; no progress; 23,467 |
| in turn with that, the first cluster's build, which relieves nobody | 23,436; 16,421; 23,693 | none | the same |

In the first three, twenty feeds at once waited for a second, and up to five machines were set aside as the slump ended. Hence the longer wait, which has no test of its own.
**Flat out, we cannot tell that the remedies gain or cost anything:** the means are 21,770 with them and 21,183 without, and the medians 20,497 and 23,436. Runs of 14 s may be too short to repay a move.

[The five minutes](../frames/earlier-figures.md#five-minutes-with-no-fault-inflicted) missed the aim of 1 s behind the usual lag. Every feed that was over 1.7 s late was sent from a machine that had been set aside.
Moving the head cannot help a sender that is itself starved. An antenna outside the cluster would not share its machine's fate; that was not measured.

## What is left

- At 400 Mbit/s a machine with one node was only left out of the logs. Its pings then failed, and a sound peer was taken for cut off before it was.
- After a rack is lost, most spares have a feed already, and the next slow machine has nowhere good to go.
- None of this has run on more than 150 machines.
- On one idle host, at 20,000 rounds/s behind shallow links, a machine that stutters left the run 2.5 s behind for two victims of three. At 8,000 it was set aside in 0.17 s, so we suspect a want of room to catch up.
- On that host, 900 processes flat out once stood for 60 s. Its cores waited for other tenants for about 60 s each in those minutes, which may be the cause. Three runs on a starved host did not stand.
  A comparison of these two with the earlier commit was cut off by too short a time limit, for both commits. On further hosts each then held, once.
