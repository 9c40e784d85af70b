# The control law: a shared floor, plus a proportional term

bittide corrects crystals that differ by 100 ppm. Our nodes differ by 2x, along 30 hops, and the slowest cannot be sped
up. The aim was at most 2% of ticks stalled, 90% of occupancy samples in the middle half of the bound ("centred"), 0.9 of
greedy's rate, and rates within 5% less than a second after a step.

All four laws were behind `--law`; the three that lost are now in `experiments/clocks/law.cpp`. They shared the tick length, the gain and a clock range of 0.1 to
2 times the floor, all of which come from the floor's beacon. That flatters the three that are not meant to have one. On the
other hand only the default was tuned: PI's integral time and the reframing period are first guesses.

## In the simulator (`clocks_bench`, one seed; nodes take 50 to 100 µs; rounds/s, stalled, centred)

| 30 hops | greedy | floor | proportional | PI | reframing |
|---|---|---|---|---|---|
| quiet | 10006, 87.1%, 3% | 9615, 0.0%, 100% | 9999, 18.8%, 8% | 9498, 0.0%, 100% | 9628, 0.0%, 100% |
| 1 wake-up in 200 up to 5 ms late | 9964, 74.1%, 15% | 9299, 0.3%, 96% | 9997, 6.5%, 23% | 7029, 0.0%, 99% | 8504, 2.5%, 77% |
| 2 ms round trip | 9989, 89.5%, 6% | 9577, 0.0%, 100% | 10003, 72.5%, 11% | 9936, 0.0%, 100% | 9977, 3.9%, 83% |
| no core 2% of the time, up to 4 ms | 9767, 76.0%, 15% | 9254, 0.1%, 97% | 9750, 6.3%, 20% | 8163, 0.0%, 99% | 8117, 0.5%, 86% |
| no core 10% of the time, up to 4 ms | 9058, 61.6%, 28% | 8329, 0.7%, 87% | 9102, 5.6%, 38% | 7430, 0.2%, 91% | 8011, 5.4%, 60% |
| no core 30% of the time, up to 4 ms | 7741, 48.6%, 40% | 7067, 2.3%, 72% | 7596, 5.6%, 40% | 7131, 3.0%, 69% | 6814, 8.2%, 49% |
| no core 2% of the time, up to 20 ms | 9119, 74.6%, 14% | 8527, 1.8%, 74% | 9401, 4.8%, 32% | 2820, 0.0%, 98% | 5898, 0.8%, 89% |
| no core 10% of the time, up to 20 ms | 6136, 65.2%, 20% | 5977, 5.8%, 44% | 6711, 6.5%, 23% | 1853, 0.1%, 96% | 5342, 10.4%, 42% |

Seconds until every node's rate, over 200 ms, stays within 5%: after one node slows to 200 µs, and after it recovers.
The trial lasts 3 s, so a figure near that means never.

| | greedy | floor | proportional | PI | reframing |
|---|---|---|---|---|---|
| 30 hops | 0.22, 0.22 | 0.23, 0.67 | 0.23, 0.90 | 1.80, 0.98 | 2.93, 2.85 |
| 100 hops | 2.78, 0.23 | 0.22, 0.67 | 2.55, 0.90 | 2.93, 3.00 | 2.92, 3.00 |
| back on schedule after a 3 s pause at 4,000 rounds/s | 2.25 | 2.40 | 2.25 | 2.32 | 4.80 |

The proportional law keeps greedy's rate, and greedy's full and empty links too. PI and reframing hold a quiet chain as
well as the floor does, which we had not expected, but an integrator at every node of a chain makes waves
([plot](../../docs/clocks.md)), and every long stall ratchets their rate down. Only the floor meets all the aims on a quiet
chain, and it keeps 0.9 of greedy's rate in every row, though not its centring.

## On real processes (`bench/clocks/real.py`)

The host was shared and had 0 to 40% of its 32 cores idle, where this chain wants 24, so greedy alone varied from 4,300 to
10,100 rounds/s between runs. Stalls and centring repeat well; ratios of rates do not.

| 30 hops, one run each | rounds/s | stalled | centred |
|---|---|---|---|
| greedy | 4,670 | 66.6% | 24% |
| floor | 6,902 | 1.2% | 86% |
| proportional | 7,170 | 9.1% | 28% |
| PI | 7,336 | 2.3% | 77% |
| reframing | 7,550 | 6.7% | 54% |

Three more runs of the floor, between two of greedy (7,500 and 7,100 rounds/s), gave 8,840, 7,260 and 7,760 rounds/s,
3.0, 1.2 and 1.7% stalled, and 73, 86 and 82% centred. So the aim of 90% centred was missed on that busy host, and the final
settings have not been run on a quiet one. If it is missed there too, the margin is what trades rate for centring.

- **Contention.** With 16 busy loops coming and going, in three alternating pairs, the floor had 1.09, 1.32 and 1.01 of greedy's
  rate, with 6 to 11% of ticks stalled. Four shorter pairs, whose bytes were not checked, gave 0.85, 0.87, 1.49 and 1.06, and an earlier single pair 0.64.
  The other load moved more than the difference that we were looking for.
- **A 3 s freeze at 20,000 rounds/s** (2 logged feeds): on schedule 2.0 s after waking, with no gap in
  acknowledgements over 0.18 s, when a third of the host was idle. At a load average over 100 it took 4.1 s, and greedy 2.7 s.
  These cheap nodes [coast](when-clocks-coast.md) as they catch up, so both ran the same code.
- **A step** (three nodes squeezed onto one core) could not be measured: the host's own load moved every rate by far more
  than 5%, under greedy too. Only the simulator shows settling so far. The trace did show a weakness: while
  the three shared their core, links were full before them and empty after. Probably that is because the wait for a core
  before a turn is not counted against a node's capacity, so the floor stays too high.

## What went wrong on the way

- **The first version** (ticks of 8 rounds, gain 0.1) stalled 20% of ticks and centred 57%. A stalled node saved up as
  much as a whole bound of rounds, and ran like a greedy one until it had spent them. It now keeps one tick's worth.
- **The two ends of a link disagree** by what is on the wire, and each takes that as a reason to slow down. They now swap
  their readings (`Gauge`). This was reasoned, not found by measuring; with it a 2 ms round trip costs 0.4% of the rate.
- **News of the slowest node used to expire** after 200 ms. An old low value hides all newer ones, so when it ended, far
  nodes had no floor until the next arrived: they raced at 6,800 rounds/s instead of 4,700, about twice a second, and
  100 hops never settled (69% centred). The value now fades with the fourth power of its age.
- **The floor is the least of many noisy estimates.** With one learning rate (1/16 a turn), nodes that lost their cores for
  2, 10 and 30% of the time gave 0.89, 0.88 and 0.82 of greedy's rate in the simulator. Learning at 1/64, but at 1/8 after
  8 turns in a row that agree, gave 0.96, 0.93 and 0.93 and settled as fast. At 30% it cost centring: 70% for 83%.
- **The kernel's time slice is about as long as a link's slack.** Traces showed single nodes falling 30 frames behind, as
  when two share a core. Nodes now ask for slices of 200 µs (Linux 6.12 and later) unless there are more nodes than cores.
  In the two quietest runs we had, with an earlier estimator: 89% centred at 0.84 of greedy without, 98% at 0.94 with.
- **A margin of 0.90** in place of 0.97 centred 100% and stalled nothing, but at 0.79 of greedy's rate.
- **A cycle of three links with delays of 2** ran at 0.78 of greedy. We blamed the rule about saved-up rounds; allowing 1 to 8
  ticks' worth changed nothing. One node was taking all six frames at once while the others idled. Nodes on links with
  little delay or room now hand on their frames sooner: 0.95 there, and a cycle of ten with delays of 1 went from 2,030 to
  8,050 rounds/s, under greedy pacing too.

## Awkward graphs (simulator, 10 hops unless said)

| graph | greedy's rounds/s | elastic's | stalled | centred | at 2,000 rounds/s | stalled | centred |
|---|---|---|---|---|---|---|---|
| delay 1, bound 64 | 9979 | 9606 | 0.0% | 100% | 1997 | 4.6% | 21% |
| delay 63, bound 64 | 9970 | 9585 | 0.0% | 100% | 1996 | 3.4% | 23% |
| delay 1, bound 2 | 5288 | 5288 | 99.9% | 46% | 2000 | 0.0% | 100% |
| delay 4, bound 8 | 8391 | 8391 | 100.0% | 64% | 1996 | 0.0% | 96% |
| delay 32, bound 1024 | 10044 | 9315 | 0.0% | 100% | 1994 | 0.0% | 20% |
| a cycle of 10 | 9973 | 9608 | 0.0% | 100% | 1998 | 0.0% | 100% |
| a cycle of 10 with delays of 1 | 8061 | 8048 | 97.3% | 9% | 1998 | 89.0% | 9% |
| a cycle of 3 with delays of 2 | 10003 | 9524 | 36.8% | 73% | 1999 | 36.8% | 29% |
| a short cut past 8 hops | 10015 | 9595 | 0.0% | 100% | 1998 | 0.0% | 100% |
| parallel links with delays 2 and 62 | 9985 | 9568 | 25.9% | 82% | 1998 | 15.4% | 29% |
| a link to itself | 9980 | 9980 | 34.7% | 82% | 1998 | 0.0% | 100% |
| 100 inputs | 10016 | 9964 | 90.3% | 5% | 1996 | 0.0% | 100% |
| two parts | 10011 | 9604 | 0.0% | 100% | 2001 | 0.0% | 100% |
| a 5 ms round trip | 8343 | 8942 | 13.8% | 64% | 1950 | 0.0% | 100% |
| a 10 ms round trip | 4772 | 5036 | 20.3% | 39% | 1998 | 0.0% | 100% |

Where links cannot be centred, the clocks stall or coast, and keep at least 0.92 of greedy's rate. The 100 inputs coast
because their machine is crowded.

## The laws side by side

The simulator drew these at d872710, before the others were retired. Greedy pacing and bittide's proportional law pile the frames up before the slowest node. After a step, a PI law is still sloshing when the next comes.

![Drift](laws-drift.png)

![A step in speed](laws-step.png)

## The law at work

A node measures its capacity from the time that its rounds take, and the slowest one spreads on the back of frames and
credits. A node does not repeat a claim to the neighbour that it came from, since [the echo hid newer ones](leeway-in-the-floor.md#the-misses-were-an-echo).
The length of a tick and the gain follow from the rate, the bounds, the round trips and the nodes for each core.
On a real machine every node is slow now and then, so a node claims up to 30% more than it measured while its links can
make up the difference, and less as its backlog grows (`src/clock/leeway.hpp`, and [why](leeway-in-the-floor.md)).

The aims for elastic pacing are that under 2% of ticks stall, and that 90% of samples find a link centred. [Performance](../../docs/performance.md) has what real machines achieve behind the correlator's deep links.
Shallow links do not achieve it reliably: at bound 64 and 20,000 rounds/s, the middle half lasts 0.8 ms each way, and a busy host stands still for longer.
[The journal](against-greedy.md) compares the two pacings there. With `--pacing barrier` no node begins a round until all have ended the last, which is only of use for comparison.

These are the real runtime in the simulator, whose nodes take 50 to 100 µs a round. The upper plots have a line for each
node, and the lower ones a row for each link: red is full, blue empty, white half full. `ninja -C build clocks_bench && build/clocks_bench` prints the
figures, from one seed and in simulated time. With `TRACES=folder` it keeps what is plotted here, each named as its plot is.

**Drift.** Thirty hops. Greedy pacing piles the frames up before the slowest node.
Elastic pacing keeps every link in the middle half of its bound and never stalls, at 9,983 rounds/s to greedy's 10,004.
When each node is 1.7 times slower half of the time, it has 0.87 to 0.92 of greedy's rate.

![Drift](../../docs/clocks-drift.png)

**A step in speed.** A hundred hops, of which the 25th takes 200 µs a round for three seconds. Elastic pacing settles to within 5% in 0.68 s, and in 0.30 s when the node recovers.
Greedy pacing takes 2.85 and 0.22 s. On 30 hops it is the quicker, with 0.22 and 0.23 s against 0.68 and 0.38.

![A step in speed](../../docs/clocks-step.png)

**A pause.** The 15th node is frozen for three seconds. The others use up their links and sleep, without a single
tick. Then the graph runs at its capacity, and is back on schedule after 2.25 s, as soon as under greedy pacing.

![A pause](../../docs/clocks-pause.png)

| the clock | steering | what helps |
|---|---|---|
| keeps to the schedule, just behind the latest feed, or just under the slowest node's speed | yes | |
| is held up by an empty or full link or log | no | If it lasts, see what holds the graph back: a network, a disk, or a feed that has stopped or has another rate than the schedule. |
| coasts: it may run so fast that its links would fill within two ticks | no | Its rounds are cheap, and it is catching up or has no schedule. A larger bound. |
| coasts: too many nodes share each core | no | A core has 5,000 ticks a second, and a node takes one more for each 32 links. A larger bound, or more machines. |
| coasts: the bound leaves no room beyond the round trip | no | The bound that `check` names. |
| is left to the reader of its branch | no | On a crowded machine [small trees run on demand](../frames/cache-and-cores.md), with empty links. On a schedule, links of over 2 MB do not. |

A clock that *coasts* follows the schedule in steps of half a bound, as under greedy pacing.
