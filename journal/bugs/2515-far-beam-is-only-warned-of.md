# 2515: A beam that lost 13% got only a warning

**How it showed.** `correlator` warned, and exited 0. A scan that was ordered later got no check at all.

**Fix.** The graph has the beams' `reach`: the angle from a scan's centre at which one could lose 2%. `tied_beam` flags a beam beyond it, whoever gave the scan. A beam that no planned scan brings within reach is refused.

**What else was considered.** To refuse every scan that is too far for some beam would bar any night with a calibrator, or with two pulsars. To refuse an order is worse: the dishes move all the same, and the visibilities would then have the old field's label.
A graph with no `reach` flags nothing, so it keeps its bits.

**Test.** `radio/tests/system/correlator/beam_test.py`.
