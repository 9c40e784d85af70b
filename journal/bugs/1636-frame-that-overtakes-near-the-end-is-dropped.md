# 1636: `feed --vdif` drops a frame that overtakes five others near the end, and exits 0

**How it showed.** Among a recording's last 64 frames, one is missing, and the next comes five too soon. That one is flagged too, and counted as `repeated or too late`. Earlier in the recording it is logged.

**Promise.** Only a frame that comes 64 or more too soon is left out, and `feed` exits 1 if it leaves samples unlogged (docs/correlator.md).

**Cause.** `VdifConverter::drop_strays_at_the_end` takes a frame behind a gap for a stray if it has overtaken more than four. The exit code is as in [1551](1551-feed-drops-a-short-early-file.md).

**Fix.** At the end, only a frame that the stream never came up to can be a stray. If one of those is left out, and left no gap where it came, `feed` exits 1.

**Cost.** None.

**Test.** `radio/tests/system/vdif/frames_that_overtake_near_the_end_are_logged.py`

**Found by** a tester of the clients and connectors.
