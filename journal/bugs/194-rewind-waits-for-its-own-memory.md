# 194: a rewind waited for memory that the run's own nodes held

**How it showed.** With links that took 60% of a machine's free memory, one killed node made the run rewind once a second for ever.

**Cause.** A node kept its generation's shared memory until it was given the next, for which there was no room until it let go.

**Fix.** A node lets go as soon as its generation is over (`Node::leave`).

**Test.** `tests/system/failover/rewind_does_not_wait_for_its_own_memory.py`.

**Cost.** Such a machine may still ask before its nodes have let go. The rewind then takes a second try, a second later.

**Found by** the review that listed the known bugs at c29404f.
