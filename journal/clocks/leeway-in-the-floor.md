# The floor should not follow every dip

## The problem

On the 30-hop chain with real processes, elastic clocks stalled on 0.0% of ticks and kept 100% of samples centred, but ran
at 0.83 of greedy's rate, against a target of 0.9. The simulator said 0.96.

`status` showed why. One node's capacity moved between 9,800 and 17,500 rounds/s from one sample to the next, presumably
as it came to share a core's two hardware threads or had the core alone. The floor is the least of 30 such figures, held
for a quarter of a second, so it was always at somebody's worst. Greedy lets the links absorb the dips; we were leaving
them unused.

The host was too busy to tune on: greedy alone ranged from 6,600 to 10,500. So we gave the simulator the same flicker
(`clocks_bench siblings`: each node 1.7 times slower half of the time), and it showed the same loss.

## The options

All in the simulator. Rates are shares of greedy's, for spells of up to 5, 20 and 100 ms. The last columns are for a node
that becomes the slowest and stays so.

| design | rate under flicker | centred, 30 hops | settling, 100 hops |
|---|---|---|---|
| as it was | 0.80, 0.80, 0.85 | 100% | 0.30 s |
| forget a low capacity in 120 ms, not 250 | 0.82, 0.81, 0.86 | 99% | 0.22 s |
| also claim 20% more, less as the backlog grows to 0.3 of the slack | 0.85, 0.84, 0.89 | 99% | 0.60 s |
| the same, forgetting in 60 ms | 0.85, 0.84, 0.89 | 99% | 2.48 s |
| claim 50% more, up to 0.9 of the slack | 0.94, 0.91, 0.92 | 55% | 2.32 s |
| claim 30% more, and count a lasting backlog three times | 0.91, 0.88, 0.90 | 96% | 0.60 s, but up to 1.95 s with other seeds |
| **claim 30% more, count it six times, and forget in 150 ms** | 0.90, 0.87, 0.91 | 99% (100 hops) | 0.60 to 0.98 s over five seeds |

Our first guess, that the memory was too long, was mostly wrong. Letting the links swing is what helps, but a node that
is slow for good then sits with its links nearly full. Counting a lasting backlog for more separates the two cases. The
price is settling: the floor is now part of a loop, and on 100 hops it takes up to a second where it took 0.3 s. We first
chose the row before last from one seed, and the settling test caught it.

The constants were chosen from about 35 settings on these same simulated cases, so they may flatter the result.
[the figures of the time](../frames/earlier-figures.md) has the figures from real processes. The tables in the other entries on the
clocks are from before this change.

## Five seeds were too few

Later the settling test failed, at 1.42 s, after changes that did not touch the clocks. So we ran its case of 100 hops on
seeds 21 to 120, with several times for which a backlog must last:

| a lasting backlog is averaged over | median settling, after a node slows | seeds over 1 s | the same, after it recovers |
|---|---|---|---|
| 0.3 s, as it was | 0.82 s | 28 of 100 | 0 |
| **0.6 s** | 0.68 s | 9 | 1 |
| 0.8 s | 0.68 s | 14 | 0 |
| 1.2 s | 0.75 s | 16 | 1 |

On seeds 1 to 20, which we tried first, 0.3 s missed in 6 and 0.6 s in none; a shorter time, a heavier weight and a smaller
claim missed in 3 to 5. We took 0.6 s. In `clocks_bench` (one seed) it moves rates by 2% or less either way, and centring by 2
points or less. It was not tried on real processes. **On 100 hops the aim of one second is still missed in about one seed
of ten**, by up to a second, so an unrelated change can make that test fail again.

## The misses were an echo

One did, at 1.72 s: a change to the agent's label, which only shifted the random draws. So we looked at two of the seeds that miss. The slow
node was steady. What strayed was the far end of the chain, which now and then ran up to 9% fast for 50 ms.

A node used to tell every neighbour the slowest claim that it had heard, the neighbour it came from included. So an old low claim bounced between
neighbours and hid its author's newer ones until it had faded. Those then had 75 hops to go, and all that while the old one went on fading at the far
end, steeply by then.

| 100 hops, seeds 1 to 60 | median, worst settling after a node slows | seeds of 1 s or more | the same, after it recovers |
|---|---|---|---|
| as it was | 0.68, 1.72 s | 6 | 0.45, 1.20 s; 1 |
| a lasting backlog is forgotten over 1.2 s, or over 2 s | 0.75, 1.50; 0.82, 1.73 | 9; 8 | 0.45, 0.82; 0, and 0.45, 1.65; 1 |
| it is learnt over 0.3 s, and forgotten over 1.2 s | 0.97, 1.57 | 27 | 0.45, 0.68; 0 |
| the backlog is smoothed over 10 ms, or 30 | 0.75, 1.65; 0.82, 1.72 | 6; 10 | 0.45, 1.57; 1, and 0.45, 1.80; 3 |
| a beacon fades over 200 ms, not 150; and with 10 ms of smoothing too | 0.75, 1.80; 0.68, 1.50 | 7; 4 | 0.60, 1.72; 2, and 0.60, 1.72; 3 |
| **no echo, and a claim fades at its source** | 0.68, 1.05 | 1 | 0.30, 0.53; 0 |

The middle rows are our wrong guesses: that the loop was ringing, and that the claim was noisy. The last is what routing protocols call split
horizon. Holding a claim for half as long, or for 1.7 times as long, made little difference.

On seeds 61 to 160, which played no part in the choice, **1 of 100 missed after a node slows (1.05 s), and 1 after it recovers (1.43 s).** The rates
under flicker rose by up to 2%. In two pairs of runs with real processes on a busy host we could not tell the two designs apart. A graph with cycles still
has an echo, by the long way round.

## A step on real processes

At commit 9e1ffa0, on the quiet Xeon, `bench/clocks/real.py step` took the rate from about 9,600 to 7,031, 7,007 and 5,330 rounds/s. Every node was within 5% of the
final rate after 1.30, 1.15 and 2.15 s, and once freed after 2.51, 0.85 and 2.36 s, in phases of 2.5 s. Greedy took 1.19 and 2.41 s. Once freed, the elastic nodes
were within 5% of *each other* after 0.40 to 0.65 s, but their common rate still wandered.
