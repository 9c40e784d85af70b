# 5503: Ten senders of a source-specific group ended the receiver

**Symptom.** With ten `--sender` hosts it exited at its first silence, and with more it never started.

**Cause.** The fix of [4522](4522-a-source-specific-group-is-joined-for-any.md) joined each source again in every silence. Linux checks its limit of ten before it sees that a source is there already.

**Fix.** The group is joined, and its sources are then set in one call. With more than the kernel allows, it stays joined for any source, which is enough without a router, and the receiver names the sysctl. To refuse would lose the sky of stored runs that hear it so.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_more_senders_than_the_kernel_can_list_are_heard_all_the_same`.

**Found by** a review of that fix.
