# 2065: A digitiser of 4 bits that saturates at -7 and +7 loses 7% of the flux

**Open.** It never uses code 0. With 1 value in 11 at its limits, the flux is 0.93 of the true one, at full weight. With code 0 it is 0.995. In 5a247431 it was 0.87.

**Promise.** Clipping of 4 bits is flagged, or else its flux is made up (docs/correlator.md).

**Cause.** This remains of 1386. `clipped_share_of_4_bits` takes only -8 and +7 for the outermost values, so it sees half of the clipping. The decoder does not flag it either.

**Test.** `radio/tests/system/correlator/clipping_at_7_costs_no_flux.py`

**Found by** a tester of the fixes to the observatory's commands.
