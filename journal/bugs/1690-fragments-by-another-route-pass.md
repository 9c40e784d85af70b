# 1690: A capture exits 0 though the packets of its second route were left out

**How it showed.** A stream falls back to a path with a smaller MTU, and another sender or destination. Both are declared, with `--sender A,B` and `--to C,D`. `receive --pcap` logs 1,000 packets of 1,500, and exits 0.

**Promise.** For a capture, exit code 0 means that the feed has all of it (docs/digitisers.md).

**Cause.** `Omissions::has_unread_of` asks only about the route of one packet that was read, and not about all that were declared. This remains of 1624.

**Fix.** A first fragment, or a packet that is cut short, nearly always has its header. It is padded and tried on the selector, and counts just if it is the stream's and no whole packet has its samples.
That also holds for a new address under `--station` alone. A packet with no header, or a part of a heap, counts if it went any declared way.

To go only by the declared routes was the first idea. It would fail a whole capture whose second path brings the same packets in fragments.

**Cost.** Each such packet is decoded once. Fragments are still not joined.

**Test.** `radio/tests/system/captures/fragments_by_another_route_fail_a_capture.py`, `Packets.ACutOneThatHasItsHeaderCountsJustIfItsStreamLacksItWhicheverWayItWent` and `Packets.OneWithNoHeaderCountsIfItWentAnyDeclaredWay`.

**Found by** a tester of the fixes to the inputs.
