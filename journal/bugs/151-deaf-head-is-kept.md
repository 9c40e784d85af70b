# 151: a head that got no packets was kept, while its standby got them all

Twenty seconds were logged as flags, under a clean status.

**Cause.** Only the death of the head's source moved the head.

**Fix.** A receiver tells its agent which unbroken rounds it holds for the log. A head that has been sent no samples for half a second goes to the source that has the earliest of them.
A receiver with a standby waits 1.5 s before it flags an outage, so that one which is over quickly is filled too.

**Test.** `tests/system/sources/deaf_head_gives_way_to_its_standby.py`, also with an outage of one second.

**Cost.** That wait, after every outage of both. A source's report has new fields. For shorter gaps see [363](363-head-that-loses-packets.md).

**Found by** the review that listed the known bugs at c29404f.
