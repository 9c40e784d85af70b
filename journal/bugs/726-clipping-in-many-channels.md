# 726: clipping was not seen in 4-bit VDIF of many channels

With a quarter of the values clipped, a source had 0.82 of its flux at nearly full weight.

**Cause.** The fix of [256](256-clipped-4-bit-samples.md) judged each frame alone, and a frame had too few values of one channel for that.

**Fix.** A frame is also flagged if too many of the channel's last 1,024 values were clipped.

**Test.** `radio/tests/system/vdif/clipping_is_seen_in_many_channels.py`.

**Cost.** Such a recording gives other frames than it did. The flags begin a few hundred values after the clipping, and outlast it by up to 1,024.
If it is fed again from a file that begins in the middle of the clipping, those first values differ from the log's, and are refused.

**Found by** an independent tester of the clients and connectors.
