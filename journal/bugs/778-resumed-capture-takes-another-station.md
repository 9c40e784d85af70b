# 778: a capture of two stations that was resumed went on with the other one

**Cause.** A receiver noticed several streams only while it waited at a gap. A packet that began just where the feed ended was taken at once.

**Fix.** The first packet now waits there too, for `--patience` and eight packets, or at most a second. It does not if its stream has been heard alone, or begins with round 0. With several streams a capture is exit 2, and says what to give.

**Test.** `radio/tests/system/captures/resumed_capture_takes_no_other_station.py`, which was seen to fail without the fix, and `Packets.OfTwoStationsNeitherIsChosenByBeingFirstInTheNextRound`.

**Cost.** That wait, once. To resume such a capture needs `--station`, `--sender` or `--port`.

**Found by** an independent tester of the clients and connectors.
