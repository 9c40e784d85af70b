# 1549: VDIF frames between a lost one and a silence are flagged

**Open.** A live stream loses one frame, sends 50 more and falls silent. `feed --vdif` keeps the 50, and the attendant flags them. After its return nothing is acknowledged, and the exit code is 1.

**Promise.** `--flag-silent` flags only what an antenna did not send (docs/correlator.md).

**Cause.** `VdifConverter::tick` and `pause` let out `placed_`, but not the frames in `held_` that wait for the lost one. This remains of [1470](1470-silent-thread-loses-its-last-frames.md).

**Test.** `radio/tests/system/vdif/frames_between_a_gap_and_a_silence_are_logged.py`

**Found by** a tester of the fixes to the sources.
