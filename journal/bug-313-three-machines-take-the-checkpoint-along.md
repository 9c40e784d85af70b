# 313: the graph stands still if three machines take every copy of its checkpoint along

**Open.** If three machines are off at once, and have all copies of a checkpoint and of the input before it, the graph waits for one of them; the feeds go on, and nothing is lost. Bring one back.

**Cause.** [The promise](../docs/promises.md#when-it-makes-progress) asks only for the input since the last checkpoint. But a checkpoint is on three machines, and input from a time when
the cluster was small is on as few.

**Why it is open.** The state is then on no machine that is up, and cannot be computed. Only a copy of every checkpoint on all machines but one would keep the promise as it is worded.

**Test.** `tests/bugs/313_*.py`, which is expected to fail.

**Found by** the promise check (`depleted`, seed 31840).
