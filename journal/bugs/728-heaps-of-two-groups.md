# 728: parts of SPEAD heaps from two groups were joined

One digitiser sent two polarisations to two groups on one port. After a lost packet, half a heap of the other was logged as samples.

**Cause.** An unfinished heap was known by its sender, port and counter, and not by where it was sent.

**Fix.** It is now, both in a capture and on a socket that hears several groups.

**Test.** `radio/tests/system/captures/heaps_of_two_groups_are_not_joined.py`.

**Found by** an independent tester of the clients and connectors.
