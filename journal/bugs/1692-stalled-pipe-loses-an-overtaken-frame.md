# 1692: When all pipes stall, a frame that was only overtaken is flagged

**How it showed.** The disk of all recordings stands for longer than `--flag-silent`, just after one frame has overtaken another. The attendant flags nothing then. But `feed --vdif` flags the overtaken frame for good, and exits 1.

**Promise.** That time counts only while half the array is heard, and a slow disk flags nothing (docs/correlator.md).

**Cause.** New with the fix of 1549, and known as its cost. `VdifConverter::tick` gives a gap up by its own time alone, without asking whether any other feed has gone on.

**Fix.** The attendant already notes in the plan whom it flags, two seconds before the first flags. While frames wait behind a gap, `FlagWatch` reads that note, and the gap is given up only once it names this feed.
That serves `feed --vdif`, and `tidelock vdif` as a source. If the plan cannot be read for a second, the time alone decides, as before.

| rejected | why |
|---|---|
| Watch the other feeds in the status | It repeats the attendant's rule, with its cases for dead, finished and held-back feeds. |
| Claim the round after the gap, and wait for its flags | That round's sound frames would be flagged with it. |

**Cost.** If all antennas fall silent for good with their pipes open, up to 64 frames behind a lost one wait until the pipe ends, as they do with no `--flag-silent`. A feed reads etcd five times a second while it waits so.

**Test.** `radio/tests/system/vdif/stall_of_all_pipes_flags_nothing.py`, and `radio/tests/system/vdif/stall_of_all_sources_flags_nothing.py`.

**Found by** a tester of the fixes to the inputs.
