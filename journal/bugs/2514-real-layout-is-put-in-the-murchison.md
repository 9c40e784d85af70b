# 2514: A real layout with no site was put in the Murchison

**How it showed.** With no `--site`, every delay was wrong, and the exit code was 0. With no `--dut1`, places were off by up to 13 arcseconds.

**Cause.** The defaults of the made-up spiral served a `--layout` too.

**Fix.** A layout that is not simulated needs a site, `--start`, and `--iers` or `--dut1`. One message names all that are missing. `--telescope MWA` no longer stands for a site, since the default is given only to a tenth of a degree.
The IERS's two days around the start are interpolated, less any leap second between them. The graph keeps one value: the stages count elapsed seconds, so a later leap second does not matter.

**Test.** `radio/tests/system/correlator/plain_options_test.py`, and `Iers.GivesTheOrientationAtTheStart`.
