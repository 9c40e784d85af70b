# 1690: A capture exits 0 though the packets of its second route were left out

**Open.** A stream falls back to a path with a smaller MTU, and another sender or destination. Both are declared, with `--sender A,B` and `--to C,D`. `receive --pcap` logs 1,000 packets of 1,500, and exits 0.

**Promise.** For a capture, exit code 0 means that the feed has all of it (docs/digitisers.md).

**Cause.** `Omissions::has_unread_of` asks only about the route of one packet that was read, and not about all that were declared. This remains of 1624.

**Test.** `radio/tests/system/captures/fragments_by_another_route_fail_a_capture.py`

**Found by** a tester of the fixes to the inputs.
