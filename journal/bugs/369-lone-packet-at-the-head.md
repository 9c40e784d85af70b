# 369: a few packets that only the standby got were logged as flags

The head's machine lost under 1 packet in 100, which the standby got. And if both lost many, but not the same ones, much was flagged that one of them had.

**Cause.** A standby writes nothing, so its samples reached the log only if the head [moved to it](363-head-that-loses-packets.md).

**Fix.** The receiver at the head asks those that stand by for each gap shorter than an outage, by way of its agent, and fills in the bytes that they have. That was the mender, which [the collector](../observatory/the-collector.md) has since replaced.
It takes nothing from one whose samples differ from its own around the gap. It is still the only writer, so fencing is as it was.

**Test.** `tests/system/sources/packet_that_only_the_standby_got_is_logged.py`, whose three cases were seen to fail without the fix, and `Packets.GapsAreMended*`.

**Cost.** Each receiver with a standby has one more connection, and the log lane has a new message.
A lone gap holds the feed up until the standby answers, which is soon, but for 1.5 s and not 0.25 s if it cannot.

**Found by** its author, while fixing 363.
