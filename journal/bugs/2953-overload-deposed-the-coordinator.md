# 2953: full networks made the coordinator hand over

**Kind.** A needless handover, and another back, 3 s later. Each forgot what had been measured.

**Cause.** With every worker's network at 70% of the need, after 12 s most reports were over a second old. The coordinator concluded that it was itself hard to reach, and handed over to a worker whose network was full too.

**Fix.** It does not conclude that while three networks or more are full, and those are a fifth of the far machines or more.

**What failed.** To excuse only the machines that are full just now. Of 18 far ones, from 6 to 13 read as full from one moment to the next, so the handover came all the same.

**Test.** `FullNetworks.ALongOverloadIsNotBlamedOnTheCoordinator`.
