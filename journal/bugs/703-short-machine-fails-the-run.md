# 703: One machine's lack of memory failed the whole run

A node that had run well met `std::bad_alloc` on a smaller machine, or could not make a snapshot's memory. The run failed within a second.

**Cause.** Every exception in a node counted as a crash of its stage.

**Fix.** A lack of memory or descriptors is a shortage of that machine, as in [128](128-one-short-machine-stalls-the-run.md): it is named, waited for, and then left.

**Test.** `tests/system/failover/short_machine_does_not_fail_the_run.py`.

**Cost.** A stage that asks for more memory than any machine has fails its run after about half a minute, and not at once.

**Found by** an independent tester of the log.
