# 832: a second lost machine in one silence let another station in

**Cause.** The first fix of [736](736-new-standby-takes-another-station.md) had a receiver pass on only a stream of which it had had packets itself.

**Fix.** It passes on what it has been told.

**Test.** `tests/system/sources/told_stream_is_passed_on.py`.

**Found by** an independent tester, who attacked the fix of 736.
