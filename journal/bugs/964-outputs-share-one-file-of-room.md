# 964: Two outputs filled the disks before any log had a whole file to trim

`--retain`, given then, freed nothing, and the run stood for good. One output could do the same, if the graph had read next to nothing when its feed was held back.

**Cause.** Without a retention, a [feed's limit](585-retain-comes-too-late.md) kept one file's worth of room for all outputs together. A trim frees only whole files.

**Fix.** It also keeps, for each output, what that saves while the graph reads one file of input, up to a file.

**Cost.** A feed that is far ahead of its graph waits up to 64 MiB sooner for each output on its disks. As before, no more than half of the room is kept.

**Test.** `tests/system/disks/outputs_are_trimmed_before_they_fill_the_disks.py`, which was seen to fail without the fix.

**Found by** its author, while fixing 963.
