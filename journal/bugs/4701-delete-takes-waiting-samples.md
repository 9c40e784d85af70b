# 4701: `delete` took samples that waited to be logged

**Seen.** A recording was stopped while its feeds waited, and then exported and deleted. Both exited 0, and the samples were gone.

**Cause.** As in [4700](4700-delete-takes-kept-samples.md).

**Fix.** The same.

**Test.** `SamplesLeftAtAStop`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial.
