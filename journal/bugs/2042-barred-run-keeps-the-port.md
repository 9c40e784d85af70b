# 2042: A run that takes no more input keeps the port from its successor

**Open.** After `recover` with one machine off, the operator goes on with `submit --like`, as advised. If the new head is where the old run listens, its receiver fails with `Address already in use`, and the new run records nothing.

**The promise.** symptoms.md gives that remedy; O1.

**The cause.** `Sources::may_start` (src/agent/sources/sources.cpp) now starts the receivers of an unproven run, and nothing ends them for a later one. Stopping the old run frees the port.

**The test** is `tests/system/sources/new_run_gets_the_port_of_one_that_waits.py`. A tester of the fix for [1965](1965-feed-that-waits-loses-the-sky.md) found it.
