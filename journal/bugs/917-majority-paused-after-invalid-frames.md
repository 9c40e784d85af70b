# 917: a majority of receivers that were paused just after an invalid frame were flagged

**Cause.** The fix of [835](835-paused-majority-is-flagged.md) took a receiver's own flags for an earlier attendant's, since status counts both.

**Fix.** An antenna counts as flagged by an earlier attendant only if it has sent next to nothing since this one began, and its log ends in flags for half of `--flag-silent`.

**Test.** `radio/tests/system/attendant/majority_cut_off_after_invalid_frames_is_not_flagged.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 835.
