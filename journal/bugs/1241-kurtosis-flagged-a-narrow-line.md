# 1241: the kurtosis flagger took out a narrow line

**Found by** a tester of the correlator.

**How it showed.** Of a maser's line of 1 kHz in a channel of 320 kHz, 61% was flagged. That was its bright part, so the rest had 55% of its flux.

**Cause.** 256 such spectra hold less than one independent value of the line. For so long it is a carrier, to any test.

**Fix.** A `LineFinder` keeps the moments of each channel's power for up to 64 blocks of 256 spectra. A channel has a line if a narrow signal stands out in it, whose second and third moments are those of noise.
Then only a strong burst is flagged. The memory is bounded, so a late start still comes to the same bits. A graph with no `line_blocks` is flagged as it was.

**What failed.** The second moment alone, tried in numpy, kept the lines. But it also kept 98% of a carrier whose amplitude varied by 30%, and 99% of one that was keyed every 3 ms. The third moment takes those out again.
In that model, with 32 blocks, a line of 1 kHz keeps 99% of its weight and 98% of its flux or more, and one of 300 Hz 80% and 92%.

**Cost.** With the flagger on, a filter bank of the default array has 160 KB more state, and takes 8 µs a round with AVX-512, where it took under 4. A late start needs up to 0.17 s of input before its first integration.
Interference that fades just as noise does passes for a line, and so may a carrier for a moment after its power steps.

**Test.** `radio/tests/system/correlator/narrow_lines_test.py`.
