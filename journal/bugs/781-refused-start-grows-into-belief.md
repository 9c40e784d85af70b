# 781: a capture that began just beyond `--max-gap` was partly flagged

**Cause.** The allowance for the clocks' drift grew until it covered the stamps that had been refused. All before that was then flagged.

**Fix.** Once more than eight of a capture's first packets have been refused, so are all later ones. That is exit 2, and it can be given again with a larger `--max-gap`.
A live receiver is as it was, since what it has refused is gone anyway.

**Test.** `radio/tests/system/captures/refused_start_stays_refused.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
