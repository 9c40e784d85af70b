# The sign of Stokes V

Three things are wanted of a Measurement Set, and with voltages that go as exp(+iωt) only two can be had.

1. UVW is antenna 2 less antenna 1, as the format says and casacore computes. WSClean then puts a source in its place only if the data is conj(x1) x2.
2. XY is antenna 1's X with antenna 2's Y. Calibration depends on it, since the two feeds have different gains.
3. XY is U + iV with the IAU's V, which is right-hand less left-hand. That holds for x conj(y), the conjugate of what 1 and 2 give.

No choice of axes helps. Swapping or negating feeds is a rotation of (Q, U, V), and a conjugate is a reflection. Giving up 2 would make an uncalibrated image right and every
calibrated one wrong. We gave up 3: V is left-hand less right-hand, which is the PSR/IEEE convention, and the guide says so. This is from algebra, and has not been checked on a real source.

**A wrong guess.** The first image had all four parameters 2.2 to 2.5% low, and we suspected the simulator. But the visibilities were right, and so was the dirty image,
at 0.50001 for 0.5. The loss is in CLEAN and its restoring beam. The test reads the dirty image, and finds 0.5000, 0.2005, -0.3000 and 0.1505 for 0.5, 0.2, -0.3 and 0.15.
