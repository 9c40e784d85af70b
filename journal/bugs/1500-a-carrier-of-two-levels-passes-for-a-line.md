# 1500: A carrier of two levels, or one with bursts, passes for a spectral line

**How it showed.** A transmitter raises its power by 6 dB for 5 ms in every 20. With `--flag-kurtosis 4` its channel keeps all of its weight, for good, at four times the noise's power. So does a steady carrier whose channel also has bursts of 1 ms.
Before the fix of [1241](1241-kurtosis-flagged-a-narrow-line.md), they kept 3% and 21%.

**Promise.** docs/correlator.md: the flagger "takes out steady carriers and short bursts".

**Cause.** `LineFinder::is_line` takes any narrow signal whose ratios of moments are over 1.25 and 1.17. A line has 2 and 1.5. Powers of 1, 1, 1 and 4 give 1.55 and 1.30, though they do not fade at all.

**Fix.** A channel has no line if its narrow signal holds still within more than 60% of the blocks. With a half, a line of 1 kHz kept only 89% of its weight.

**Cost.** A line well under 1 kHz wide holds still too, and is flagged as it was before 1241.

**Test.** `radio/tests/system/correlator/carrier_of_two_levels_is_flagged.py`.

**Found by** a tester of the correlator.
