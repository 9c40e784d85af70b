# 882: a new standby let its socket overflow while it waited to hear from a stalled head

**Cause.** The fix of [837](837-receivers-begin-together.md) left its packets in the kernel for up to 1.5 s.

**Fix.** It stops waiting once a quarter of that buffer is in use.

**Test.** `tests/system/sources/new_standby_holds_packets_while_it_waits.py`.

**Cost.** On a fast stream it may then take a wrong station, and is started again as soon as it is told.

**Found by** an independent tester, who attacked the fix of 837.
