# 252: `feed --vdif` died when its flagged antenna returned

**Cause.** It held part of a round that the attendant had since flagged, and took the conflict for fatal.

**Fix.** On a conflict it reads the log, and goes on past rounds that are all flags, or have been trimmed meanwhile. It says how many. Any other conflict is still refused.
A jump in time beyond `--max-gap` is accepted if the log's flags have got as far.

**Test.** `radio/tests/system/vdif/feed_goes_on_when_its_antenna_returns.py`.

**Found by** the review that listed the known bugs at c29404f.
