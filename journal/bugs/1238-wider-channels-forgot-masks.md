# 1238: wider channels forgot masks, and spread one narrow gain

**Found by** a tester of the correlator.

**How it showed.** `recorrelate --channels 128` of 1,024 had a masked transmitter at full weight. A gain of 0.25 in one narrow channel left a wide one 6% of its power.

**Cause.** A wide channel took the gain of the one narrow channel at its centre.

**Fix.** It takes the mean power and phase of all that it covers, and is masked if a masked one lies within its filter's first nulls (`radio/stages/bandpass.cpp`). To mask only the channel that holds a transmitter would leave it in the neighbour's skirt.

**Cost.** A narrow mask takes out two wide channels, unless it is at the very centre of one.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`, and `radio/tests/unit/second_correlation_test.cpp`.
