# 607: a lost machine had an antenna flagged whose recording `feed` was sending again

**Cause.** That of [606](606-live-feed-source-never-returns.md): nothing showed that it was at work.

**Fix.** The same.

**Test.** `radio/tests/system/attendant/lost_machine_flags_no_recording_sent_by_feed.py`.

**Found by** an independent tester, who attacked the fix of 500.
