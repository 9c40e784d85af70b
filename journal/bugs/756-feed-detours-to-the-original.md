# 756: a feed to a copy of a cluster made a detour into the original

**How it showed.** Only the head's agent of the copy was up. After 5 s the writer tried another member, which was the original's.

**Cause.** A coordinator that is alone marks nobody as down.

**Fix.** That of [742](742-reader-of-a-copy.md): a client dials no agent that its coordinator has never heard.

**Test.** `tests/system/copies/feed_to_a_lone_copy_makes_no_detour_to_the_original.py`, which was seen to fail without the fix.

**Found by** an independent tester of the operator's tools.
