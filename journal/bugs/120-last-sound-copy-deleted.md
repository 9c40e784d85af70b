# 120: A returning or drained machine deleted the last sound copy

A round rotted on the present holders of a segment, unnoticed. A former holder had it sound, and was told to delete its copy.

**Cause.** A copy was released once the holders *reported* the segment, and a replica reports whatever its files' sizes cover until something reads them.

**Fix.** While a spare copy waits, the holders are asked to read theirs back from the medium (`log/read_backs.hpp`), and it goes only when all have.
Damage that they find is mended as usual, from the spare copy if need be. What they found is forgotten three seconds after they were last asked,
so an old reading releases nothing. `drain` waits until the machine's copies have gone.

**Tests.** `tests/system/logs/returning_machine_keeps_the_last_sound_copy.py`, both cases.

**Cost.** A drain, and the freeing of a returning machine's disk, take as long again as one reading of those segments, under the throttle. Reports and directives have a field more.

**Found by** the review that listed the known bugs at c29404f.
