# Faster kernels, with the same bits

**The problem.** The filter bank took five times as long as FFTW's bare transforms. With AVX2 an engine of the 512-input array took 68 µs of a 50 µs round, and nothing said so.
The graph for 2,048 inputs did not load, and its engines were too slow. Engines that divided time rounded to floats before their sums were added, so the last bit depended on the division.

All figures are µs for a round on one core of a Zen 5 EPYC that was heavily loaded by other work. Two runs of one program differed by up to 30%, so only figures from one row compare.

## The constraint

A run carries its stages' code, so new bits would have been allowed, and fused multiply-adds with them. We kept the old bits and the old checkpoints all the same:
`audit --other-code` of a run from 66fdb0d then says `identical`, from its checkpoints too, which is the best test that the new kernels have.

## What was done

| | before | after | how |
|---|---|---|---|
| filter bank, 128 channels | 5.6 | 1.6 | The taps are folded before the transposition, which is then done in registers and not sample by sample. Two or three radix-2 steps share a pass. |
| the same, to 256 thin ports | 5.8 | 2.0 | Sixteen rounds are dealt at once, port by port. |
| 4,096 channels in one frame | 313 | 65 | The transform goes depth first, with gaps that keep a butterfly out of one cache set. |
| engine, 512 inputs, half a channel | 14.1 | 11.0 | Gauss's three products, where the sums fit in a byte; runs of rounds from each link. |
| the same with AVX2 | 68 | 38 | Three products always, in 16 bits, and eight sums that stay in registers. The 68 is from another day. |
| engine, 8 inputs and 128 channels | 10.7 | 5.9 | Transpositions in place of gathers. The bias is put on the rows, so what it adds is a vector and needs no sum across lanes. |
| engine, 2,048 inputs, an eighth of a channel | 62 | 42 | As above. |

The changes within a row were not timed apart, but for this one.

**A wrong guess: that the visits to the sums were the cost.** The sums of 512 inputs fill the second-level cache, so we expected much from adding more batches at each visit. The least of seven runs, taken in turns:

| batches of 128 spectra | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 512 inputs | 12.8 | 12.5 | 11.8 | 12.3 |
| the same, 8 whole channels | 175 | 173 | 184 | 182 |
| 512 inputs, AVX2 | 43.1 | 44.3 | 44.0 | 44.0 |
| 2,048 inputs | 47.1 | 47.1 | 47.9 | 43.0 |

A prefetch at the start of each block had hidden them already. It takes 2, and 8 above 1,024 inputs, where a tenth decides whether an engine keeps up.
Waiting batches are multiplied before a checkpoint, so they are no part of the state.

**The limit.** At 3.7 GHz and two multiplying instructions a cycle, half a channel of 512 inputs needs 6.6 µs with VNNI and 27 with AVX2. AVX2's inner loop is 8 multiplications, 8 additions and 6 loads, and has nothing left to lose.
`vpmaddubsw` would halve it, but it saturates at levels that ordinary noise reaches in every batch, so it was not built.

## Whole sums for `combine`

An engine that shares a channel now sends 64 bits for each 32 of the result. Forty-eight would do, but word for word lets `combine` go on without state, wherever a slice begins.
For 512 inputs that is 160 bytes a round beside 8 KB of spectra. With 4,096 channels it is 5 KB, and dividing time only to even out the traffic raised it from 364 to 570 Gbit/s, so that is no longer done when results are large.

## 2,048 inputs

Eight slices need no integration of whole batches now, since the last batch may be short. The 2.1 million links would be 130 MB of text, so a `[[link]]` may have lists of names: 0.9 MB, and `check` takes 1.8 s.
An engine has 42 to 47 µs of arithmetic in a round of 50, before the runtime's own cost for its 2,048 links. That leaves no slack, and the graph has not been run.
Sixteen slices would need frames of 2 bytes. The next step is to divide the baselines.

## A second round

With AVX2 the filter bank still took 2.6 and 1.8 times as long as FFTW, where the aims are 2 and 1.5. These are µs for a round on a busy Xeon: the medians of 400 short turns, in which all versions and FFTW alternate in one process.
Each row adds to the one above. "Cold" has 256 thin ports, and rings too large for any cache, as in a real array.

| | AVX2, 128 | 4,096 | cold | AVX-512, 128 | 4,096 | cold |
|---|---|---|---|---|---|---|
| FFTW | 2.13 | 127 | | 2.20 | 132 | |
| before | 5.95 | 253 | 8.23 | 4.11 | 174 | 6.01 |
| four cells' gains at once, since each channel's waits for the last | 5.67 | 242 | 7.83 | 3.82 | 161 | 5.80 |
| AVX2 rounds and packs two channels together | 5.32 | 229 | 7.59 | 3.75 | 161 | 5.73 |
| taps folded spectrum by spectrum, and no last pass of radix 2 | 5.35 | 220 | 7.77 | 3.83 | 163 | 5.79 |
| one address for both parts of a point | 5.08 | 212 | 7.26 | 3.73 | 158 | 5.82 |
| the change that the next frames' lines make, fetched among the arithmetic; from another run | +0.15 | +3 | −0.92 | +0.13 | +3 | −0.60 |

The last makes the comparison with FFTW worse, and a real array faster, so it stays. Prefetching had [not paid before](../frames/cost-of-a-byte.md#what-did-not-pay).
The old and the new code gave the same bits in 4,000 random set-ups, with zooms, long cells, fast fringes, saturation and corrections.

**With AVX2 it now takes 2.4 and 1.6 times FFTW's time, and misses both aims.** With AVX-512 it takes 1.7 and 1.2 to 1.4. Of the AVX2 time, the taps take 30%, the transform 36%, the gains and rounding 18%, and the geometry and copies the rest.
So the transform alone is faster than FFTW's, and the miss is work that FFTW does not do. Fused multiply-adds gave 2.1 and 1.5, but change the bits, and would still miss at 128 channels.

The AVX2 engine is unchanged, and did 1.6 to 1.75 times as much as `cherk` on this day, against an aim of 2. Its loop is at [the limit of the ports](../frames/cost-of-a-byte.md#the-kernels-on-this-host).
