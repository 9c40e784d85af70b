# 2065: A digitiser of 4 bits that saturates at -7 and +7 loses 7% of the flux

**How it showed.** It never uses code 0. With 1 value in 11 at its limits, the flux is 0.93 of the true one, at full weight. With code 0 it is 0.995. In 5a247431 it was 0.87.

**Promise.** Clipping of 4 bits is flagged, or else its flux is made up (docs/correlator.md).

**Cause.** This remains of 1386. `clipped_share_of_4_bits` takes only -8 and +7 for the outermost values, so it sees half of the clipping. The decoder does not flag it either.

**Fix.** Where no sample under a cell's window has -8, the filter bank takes -7 for the lowest value. The decoder lets such a digitiser get twice as far into clipping, where more of the outermost values lay beyond their step. So that part now grows from 0.73, once 8% of the values are outermost.
The flux is 0.996 of the true one with 1 value in 11 at the limits, and 0.997 with 1 in 7, where it was 0.876. With code 0 it is still 0.995.

**What was rejected.** To count -7 in the decoder too: a recording would give other frames than a run has logged of it, and could not be resumed. To count -7 and +7 for every digitiser needs no choice, but by calculation it misses a fifth of the loss of one whose mean is a step low.

**Cost.** One more comparison and two more sums for each sample of 4 bits. With very few channels, the window of a digitiser that does use -8 often lacks it by chance. By calculation that raises its flux by 0.4% with 4 channels, and by 0.1% with 16.
It changes the bits under `restore_clipped`, which no release has had.

**Test.** `radio/tests/system/correlator/clipping_at_7_costs_no_flux.py`

**Found by** a tester of the fixes to the observatory's commands.
