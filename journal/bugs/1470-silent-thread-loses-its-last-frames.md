# 1470: A VDIF thread that falls silent loses its last 64 frames

**Symptom.** One thread of a live stream stops, and the other goes on. `feed --vdif` keeps the first's last 64 frames, and the attendant flags their rounds. After its return no `acked` is printed for the rest of the night, and the exit code is 1.

**Promise.** `--flag-silent` flags only what an antenna did not send (docs/correlator.md).

**Cause.** `VdifConverter::push` keeps 64 frames for a rival. Only more of that thread, or a pause or the end of the whole input, lets them out. It came with the fix of [1233](1233-two-streams-of-one-host-are-mixed.md).

**Fix.** A frame now waits for a rival for 0.4 s at most, whatever else comes. That also keeps a slow stream from lagging by 64 frames.

**Cost.** A rival that comes later than that no longer takes the first frame back.

**Test.** `radio/tests/system/vdif/frames_of_a_thread_that_falls_silent_are_logged.py`

**Found by** a tester of the fixes to the inputs.
