# 1692: When all pipes stall, a frame that was only overtaken is flagged

**Open.** The disk of all recordings stands for longer than `--flag-silent`, just after one frame has overtaken another. The attendant flags nothing then. But `feed --vdif` flags the overtaken frame for good, and exits 1.

**Promise.** That time counts only while half the array is heard, and a slow disk flags nothing (docs/correlator.md).

**Cause.** New with the fix of 1549, and known as its cost. `VdifConverter::tick` gives a gap up by its own time alone, without asking whether any other feed has gone on.

**Why it stays.** The converter would have to learn that flags are about to come, but a `Decoder` is told only the end of its own log. That change has not been tried.
The fix of 1549 was kept, since that bug was worse: one lost frame before any silence cost up to 63 sound ones. This one costs only the overtaken frames.

**Test.** `radio/tests/system/vdif/stall_of_all_pipes_flags_nothing.py`

**Found by** a tester of the fixes to the inputs.
