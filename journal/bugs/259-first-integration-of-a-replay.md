# 259: a replay's first whole integration differed from the run's

**Cause.** A filter bank that starts late has an empty ring, so its first spectra are flagged. The label called that integration sound.

**Fix.** `correlator` tells the label stage how long the rings take to fill, as `settling`. An integration that begins sooner after a late start is labelled idle.

**Test.** `radio/tests/system/correlator/replays_first_integration_is_the_same.py`.

**Cost.** A graph file that was written earlier allows one round; write it again, or give `settling`.

**Found by** the review that listed the known bugs at c29404f.
