# 780: One second of VDIF behind VTP's serial numbers was called malformed, and flagged

For frames of 8,032 bytes it was 00:16:45 on each 1 January and 1 July, at head and standby alike.

**Cause.** The packet was first tried as a bare frame. That takes the true header's seconds for a length, which in that second was the right one.

**Fix.** If both places give the right length, the one with a sound header is taken; and if both are sound, the one that the packets before had.

**Test.** `radio/tests/system/packets/vtp_loses_no_second.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients.
