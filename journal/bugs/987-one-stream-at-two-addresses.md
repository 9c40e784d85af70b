# 987: one stream that was sent to two addresses, or turned to another, was flagged

**Cause.** The first fix of 918 took every destination for a stream of its own.

**Fix.** They count as one if their samples are seen to agree. What was sent elsewhere then stands in for what does not come. A turn with no overlap is [still open](993-turned-stream-is-left-out.md).

**Test.** `radio/tests/system/packets/one_stream_to_two_hosts_is_logged.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 918.
