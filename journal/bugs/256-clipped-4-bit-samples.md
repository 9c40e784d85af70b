# 256: clipping of 4-bit samples was not seen

A source had 0.36 of its flux, at full weight.

**Cause.** The filter bank knows a clipped value by its being 127, and the decoder maps the outermost codes to less. So does SPEAD with `--shift` 3 or 4.

**Fix.** The decoder flags and counts a frame in which more than 1 value in 16 has an outermost code, with a margin for chance. Well-set noise has 1 in 50 to 100.
MeerKAT's two outermost codes are flagged under every shift.

**Test.** `radio/tests/system/correlator/clipped_4_bit_digitiser_loses_weight.py`, and `Spead.WhatTheDigitiserClippedIsFlaggedUnderEveryShift`.

**Cost.** Such a recording gives other frames than it did. Clipping below the threshold is [made up for](1386-small-errors-of-the-science.md).

**Found by** the review that listed the known bugs at c29404f.
