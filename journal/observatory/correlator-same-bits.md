# The correlator's arithmetic: floats in lanes that never meet, then exact integers

An audit needs the same bits from any CPU and compiler. FFTW was ruled out before we began: three planner settings had given three results.

**The filter bank is strictly ordered float, not fixed point.** Vector FFTs differ from scalar ones because they regroup one transform across lanes.
We give each lane a spectrum of its own instead: a round is 16 spectra, and one text, `lanes.inl`, is compiled for 1, 8 and 16 lanes. Each lane then
does the scalar arithmetic in the scalar order, and there is not one shuffle. The price is a transposition on the way in, and that a frame is always
16 spectra, so more channels mean a larger frame. The first version, plain radix 2 with no fused multiply-add, took 6.8 µs for 4 KB with gcc and 4.6 µs with clang,
against a target of 15, so we built neither fixed point nor a higher radix. Sines come from our own Taylor series.

**Cross-multiplication is integer**, so order does not matter and each instruction set has its own kernel. All share one layout of the sums,
because a checkpoint may be restored on another kind of CPU; the golden digests cover state as well as frames.

Two guesses were measured, with 512 inputs on one core (medians of 3; the host was shared, with a load under 3):

| | G complex multiply-adds/s |
|---|---|
| `vpdpbusd` as inline assembly, gcc 12 | 28 to 31 |
| the same, clang 14 | 70 to 72 |
| the intrinsic, gcc 12 | 70 to 72 |

We had written assembly expecting gcc to spill around the intrinsic. It was the other way about, and the assembly went.

| rounds added at each visit to the sums | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| one channel (1 MB of sums) | 63 | 69 | 70 | 69 |
| four channels | 58 | 65 | 70 | 68 |

We expected the sums' memory traffic to dominate small batches. It costs only 10 to 17%. 8 stays, which is why an integration is a multiple of 8 rounds.

**Flags are a sample value**, (-128, -128), and not a header. Frames stay exactly 4 KB, the corner turn knows nothing of flags, and a user's stage can flag
one channel. A weight for each baseline would be a second cross-multiplication, so it is `spectra − flagged(i) − flagged(j) + flagged(both)`, and
only pairs that both have flags in a batch are visited.
