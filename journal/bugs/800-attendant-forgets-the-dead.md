# 800: an attendant that was started again never flagged the dead, if they were over half of the array

The output stood still for good, under a clean status.

**Cause.** It flags nobody unless it hears half of the antennas that it is not standing in for, and a new one stands in for none.

**Fix.** If it hears too few, it finds out whose logs end in flags, and leaves those out of the count.

**Test.** `radio/tests/system/attendant/restarted_attendant_remembers_the_dead.py`.

**Found by** an independent tester of the clients and connectors.
