# Measurement Sets while the night goes on

**The problem.** `ms` held its one set open all night, so nothing could be imaged. And it was slower than the array: 2.2 s or more for a second of 512 inputs.

**A set for each scan** is written under another name and renamed when it is whole, so whatever watches the folder never sees half of one.
Unlocking one set between integrations was the other way. It was not built: an imager that adds a column would hold the lock, and stop the writer.

**Speed.** Whole columns are put at once, in place of 17 calls for each row. Up to eight threads convert an integration, in the engines' order of baselines, and another writes it while the next is read.
Six seconds of 512 inputs, on a 32-core Zen 5 with a load of about 120 from other work, went from 13.3 s to 3.7 s, and from 12.7 to 6.7 core-seconds. The three changes were not timed apart.

A wrong guess: casacore's incremental storage manager, for the columns that are the same in every row, made it slower, at 4.2 s.

That was still under twice real time on an idle host. `radio/bench/measurement_set.py` writes ten seconds of 512 inputs; these are multiples of real time on a 32-core EPYC, each from its own series of turns:

| | runs |
|---|---|
| as above | 1.77; 1.67; 1.67, and in another series 1.14 to 1.72 |
| slices copied in one piece, where GCC had made a loop over bytes | 1.93; 1.98; 1.63 |
| UVW, WEIGHT and SIGMA in tiles, and the SHA-256 on a thread of its own | 2.21; 2.19; 2.19 |

By a profile on a busy host, the tiles took the writing thread from 0.55 to 0.32 s for each second, and the hash took the reading thread from 0.52 to 0.39.

Python's decoder is the same C++, so its values are those of the set.
