# 1910: A thin feed hides that its head's other feed commits nothing

**How it showed.** A recording has feeds of 4 KB and of 8 bytes, with one head. That loses every packet of over 1,500 bytes. The wide feed takes nothing for as long as that lasts, beside four sound machines, and `problems` is empty.

**Promise.** Failures are mended with no operator, and a straggler loses its work by itself.

**Cause.** The fixes of [1605](1605-head-that-loses-large-packets-stays.md) and 1664 send large pings only if `LogService::commit_wait_ms` is long. That is the least wait among a machine's feeds, so one that goes on hides all that stand.

**Fix.** As for [1908](1908-outputs-head-that-loses-large-packets-stays.md): any one log that stands is enough.

**Cost.** None while work goes on.

**Test.** `tests/system/failover/thin_feed_does_not_hide_a_stalled_one.py`.

**Found by** a tester of the core.
