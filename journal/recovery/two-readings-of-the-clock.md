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
