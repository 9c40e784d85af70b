# 1549: VDIF frames between a lost one and a silence are flagged

**How it showed.** A live stream loses one frame, sends 50 more and falls silent. `feed --vdif` keeps the 50, and the attendant flags them. After its return nothing is acknowledged, and the exit code is 1.

**Promise.** `--flag-silent` flags only what an antenna did not send (docs/correlator.md).

**Cause.** `VdifConverter::tick` and `pause` let out `placed_`, but not the frames in `held_` that wait for the lost one. This remains of [1470](1470-silent-thread-loses-its-last-frames.md).

**Fix.** Once the feed has stood for the time of `--flag-silent`, the gap is given up and the frames go on. The attendant's flags come 2 s later. With no `--flag-silent` nobody flags, so they go on waiting.
A frame that is far ahead still needs three more beside it. To give the gap up at every pause was rejected: a slow pipe would lose frames that were only out of order.

**Cost.** What is logged now depends on timing, if the input stops for that long just between two frames that are out of order. `feed` then exits 1. [Since 1692](1692-stalled-pipe-loses-an-overtaken-frame.md) that happens only if the feed is about to be flagged.

**Test.** `radio/tests/system/vdif/frames_between_a_gap_and_a_silence_are_logged.py`, and `Vdif.FramesBehindAGapWaitUntilOthersWouldFlagThemButAStrayGoesOnWaiting`.

**Found by** a tester of the fixes to the sources.
