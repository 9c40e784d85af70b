# 1966: A run that waits keeps its port from a new run

**Found by** the author of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), which caused it. It was never released.

**How it showed.** After `recover` with a machine absent, status advises going on as a new run. With a unicast address, that run's receiver could not listen, and it logged nothing.

**Cause.** The old run now had a receiver, which held the port.

**Fix.** A receiver whose feed waits, and which has never supplied it, is ended while another run's open feed listens at the same address on that host. Its spool stays. Groups can be shared, so those go on.
A first version looked only at the agent's own machine, and failed four times in five, since the test's agents share a host.

**Cost.** Addresses are compared as they are written. If the two differ, `stop` the old run.

**Test.** `tests/system/sources/new_run_gets_the_port_of_one_that_waits.py`.
