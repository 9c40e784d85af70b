# 261: `receive` logged nothing over a round trip of 280 ms

**Cause.** Before it flags the time up to its first packet, it waited for two answers within 500 ms.

**Fix.** It allows for the round trip, which it takes to be the shorter of its last two. One slow answer still means that the log had no head.

**Test.** `radio/tests/system/packets/receive_logs_over_a_long_link.py`.

**Found by** the review that listed the known bugs at c29404f.
