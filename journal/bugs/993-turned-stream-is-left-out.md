# 993: A VDIF stream that is turned to another address, with no overlap, is left out

**Symptom.** A digitiser's stream is turned to another address of one socket or capture: the rest is counted as foreign, and with `--until` is flagged. Send to both for a moment, or start the receiver again; for a capture, cut it there.

**Why no guess can be right.** Until the first address is heard again, which may be never, its packets are byte for byte like those of [the sender's other polarisation](992-other-polarisation-in-a-long-silence.md). VDIF's header has nothing more, and noise
cannot be compared with noise of another time, so any rule that follows the one logs the other. To follow it
was tried twice (987, 931), and logged wrong samples, which is worse. A new sender's address is treated in the same way.

**Fix.** Now [a stream is declared](../observatory/declared-streams.md), and every declared address is taken.

**Test.** `radio/tests/system/packets/turned_stream_is_logged.py`.

**Found by** an independent tester, who attacked the fix of 918.
