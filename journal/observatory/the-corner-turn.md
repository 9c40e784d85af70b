# The corner turn is the network

Every engine needs a few channels of every input. We first did that with `corner_turn` nodes, 16 inputs to each and in two layers for a large array, to keep the links few:
1,664 for 512 inputs. But each such node took in 10.5 Gbit/s at 20,000 rounds/s, and every spectrum crossed the network up to three times. On real machines with about 4 Gbit/s,
the correlator made 12,000 rounds/s with 16 inputs and 6,200 with 64.

Now each filter bank has a port for each engine, and there is an engine for each machine. These figures are **from `check`, not from running**: machines of 4 cores, 20,000 rounds/s.

| inputs | machines | links | on links, Gbit/s | the spectra alone | busiest machine over the mean |
|---|---|---|---|---|---|
| 16 | 16 | 288 | 9.8 | 10.5 | 1.02 |
| 24 | 16 | 424 | 15.1 | 15.7 | 1.02 |
| 64 | 64 | 4,224 | 41.3 | 41.9 | 1.04 |
| 256 | 300 | 33,152 | 168 | 168 | 1.37 |
| 512 | 600 | 131,968 | 340 | 336 | 1.36 |

**The first runs on real machines were no faster.** With 16 inputs on 16 very unequal machines, the funnel made 11,148 and 8,143 rounds/s, and direct links of bound 1,024 made 10,072 and 7,125.
A packet there costs about 50 µs whatever its size, and each pair of machines sent 290 messages of 8 KB a second. So the relay now gathers thin links, the stages take up to 256 rounds
in a step, and `--machines` makes every link hold 1 MB, 0.2 s or 4,096 rounds of the corner turn, whichever is least.
On another cluster, direct links alone made 17,698 rounds/s, and 21,286 and 20,090 with gathering and the quorum log. The funnel was not run on that one.

Bands differ in width by a channel, so any number of machines will do. Three more things were needed for 512 inputs on 600 machines, each found by `check`.

**Engines divide time.** There are only 128 channels. With an engine for each, the busiest machine had 1.56 times the mean; with two, 1.42; with four, 1.11, but on 263,296 links.
We take the fewest that keep under 1.5. An engine gets half of each round's 16 spectra, since a link carries the same bytes in every round.
A `combine` stage adds the halves, so the output's format and size are as before. Adding them in the reader would have doubled what is saved.

**The output was the next funnel.** At 1 s, the visibilities of 512 inputs are 1.65 Gbit/s, and one machine took them in, copied them and served them: 1.73 times the mean.
They are now divided by frequency among as many outputs as keep each under a machine's share of the input, which is three. A longer integration would also do, but that is the astronomer's choice.

**Placement priced a frame at 100 ns,** whatever its size. That made an engine's 512 thin links look dearer than its bytes, and to make room it parted feeds from their filter banks,
which put 450 Gbit/s on links. Frames travel in batches, so the price is now 5 ns. That is an estimate, and was not measured.
