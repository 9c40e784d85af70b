# 2952: an overload was shown late, or not at all

**Kind.** Wrong status.

**Wrong guess.** That `Demand::missing()` flickers to 0. In the run of `FullNetworks` that failed, it was 0.25 to 0.29 at each of the last 34 looks.

**Cause.** Status said `overloaded` only once the outputs were 2 s late. The links first give up what they hold, so after 11 s at about half its rate the output was only 1.79 s late.
Longer runs showed a second cause. A coordinator that takes over during an overload has only a hopeful account, and found nothing missing while twelve networks were full.

**Fix.** It is enough that some node is 2 s behind. And where many networks are full and the account finds nothing missing, the measured shortfall stands in.

**Still open.** Such a coordinator then calibrates its account on the overloaded run. It got a scale of 3.6 for 1.13, and said that 0.8 was missing for 0.3.
