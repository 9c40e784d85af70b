# 918: two VDIF streams of one sender and station were mixed

**Cause.** A stream was not known by where it was sent. So a lost packet of one polarisation was replaced by the other's, with exit 0.

**Fix.** The group and the port tell two VDIF streams apart, [once their samples have differed](987-one-stream-at-two-addresses.md).

**Test.** `radio/tests/system/packets/vdif_of_two_ports_is_not_mixed.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
