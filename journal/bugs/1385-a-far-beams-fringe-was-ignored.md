# 1385: a far beam's fringe was ignored

**Found by** a tester of the correlator, in the code.

**How it showed.** With narrow channels, a beam far from the field's centre lost much of its source's flux, with no warning.

**Cause.** Its phases were set at most once a cell, and the fringe could turn a long way in those 16 spectra.

**Fix.** Where that could cost over 0.5%, parts of the cell get phases of their own, down to single spectra. `correlator` counts what is lost within a spectrum in its warning.

**Cost.** Such a beam takes up to 16 times the arithmetic, which `check` does not count. Other beams have the same bits and work.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
