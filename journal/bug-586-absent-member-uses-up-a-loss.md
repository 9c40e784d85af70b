# 586: A coded feed can reopen short if two disks are lost while a third machine is away

**Open.** After a power cut two of a coded feed's disks are old or empty, a third member had lagged, a fourth has yet to boot, and nothing else has seen the last acknowledged batch. If any disk has been restored or replaced, start every other machine before it.

The feed reopened short with no message, and the rounds were not kept when the fourth machine returned.

**Cause.** The seal counts an absent member as one of the two losses that it allows for.

**Why it is open.** The machines that are up then look exactly as after a power cut under load from which one never returns: one has a batch that the other three lack.
The feed is promised to go on by itself after that. To allow for two old disks in any case makes it wait there, nearly always; the model has that as `BUG_KEEP_THE_WHOLE_ALLOWANCE`.
To hear the absent disk when it returns would keep the rounds, but would fork a live run after most such power cuts. That has not been built.
For three whole copies, where it costs no more than a mirror does, it is [fixed](bug-300-two-old-disks-and-a-slow-boot.md).

**Test.** `tests/bugs/586_*.py`, which is expected to fail.

**Found by** an independent tester of the log, who attacked the fix of 300.
