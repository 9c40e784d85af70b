# 2951: the judge of racks missed a handover

**Kind.** The simulator's check was wrong. `tidelock_sim --sources --seed 57102862` showed it.

**Cause.** When a third rack returns to service, every log must be on its way to a spread ensemble by the next plan, unless a new coordinator has first to call the roll.
Here one write undid the drain and handed the role over. The judge took the new coordinator for the one that had brought the rack, and blamed it during its roll call. It named the successor in the first plan after that, 30 ms after the drain had ended.

**Fix.** The judge remembers who wrote the plan. And a new coordinator, which used to be excused for good, is now judged as soon as it opens a log, which shows that its roll call is over.
