# 362: opposite rates on two antennas each passed the check of 2%

Their baseline then lost up to four times as much.

**Cause.** `operate` checked one antenna's rate against antennas that have none.

**Fix.** It reckons that another may be given the opposite.

**Test.** `ControllerTest.RefusesARateThatIsTooHighBesideItsOpposite`.

**Cost.** The highest rate for one antenna is half of what it was.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
