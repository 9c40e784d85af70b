# 1473: Invalid VDIF frames overtake valid ones that wait for the check of the rate

**Symptom.** A recording in order has real samples and EDV 1, and one frame in four is marked invalid. `feed --vdif` flags 1,308 of its 3,000 valid frames for good, and exits 1 with `the input is out of order`.

**Promise.** Invalid and missing frames are flagged, and the rest is logged (docs/correlator.md).

**Cause.** Valid frames wait in `unplaced_` for half a second. `VdifConverter::take` places invalid ones at once, and 64 of those make the gaps between them final. It came with the fix of [1235](1235-half-the-rate-is-squeezed.md).

**Fix.** Invalid frames wait in the same queue as valid ones. It costs nothing.

**Test.** `radio/tests/system/vdif/invalid_frames_do_not_overtake_waiting_ones.py`

**Found by** a tester of the fixes to the inputs.
