# 1240: a bright burst was too faint in a beam

**Found by** a tester of the correlator.

**How it showed.** A burst that should give 81 gave 49, and `beam` said that nothing was flagged.

**Cause.** Saturated values were left out of the sum like flagged ones, so only the faint ones were left. The output had no trace of that.

**Fix.** The stage counts them, and turns the sign of a power of which more than 0.1% was saturated, the share that `ms` allows. `beam` writes the whole file, and then fails with the times and frequencies, unless `--allow-saturated` is given.

**What failed.** The true power cannot be had from spectra of 8 bits, only from a second correlation with a lower gain. To flag such values would hide the brightest bursts from a search.
A share of 1 in 16 would spare stray values, but misses a giant pulse that fills one spectrum.

**Cost.** One more comparison and subtraction for each input of a beam. The beams of runs that began with an earlier release have no such signs.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
