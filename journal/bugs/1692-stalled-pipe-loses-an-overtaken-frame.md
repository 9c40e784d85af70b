# 1692: When all pipes stall, a frame that was only overtaken is flagged

**Open.** The disk of all recordings stands for longer than `--flag-silent`, just after one frame has overtaken another. The attendant flags nothing then. But `feed --vdif` flags the overtaken frame for good, and exits 1.

**Promise.** That time counts only while half the array is heard, and a slow disk flags nothing (docs/correlator.md).

**Cause.** New with the fix of 1549, and known as its cost. `VdifConverter::tick` gives a gap up by its own time alone, without asking whether any other feed has gone on.

**Test.** `radio/tests/system/vdif/stall_of_all_pipes_flags_nothing.py`

**Found by** a tester of the fixes to the inputs.
