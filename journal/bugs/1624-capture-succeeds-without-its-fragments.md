# 1624: A capture exits 0 though a third of its packets were left out as malformed

**How it showed.** From some point on, a stream's datagrams are in IP fragments. The capture has every sample. `receive --pcap` logs those before that point, counts the others as `malformed`, and exits 0. So it does if one file of several had too short a snapshot length; whole packets after it then have the gap flagged for good.

**Promise.** For a capture, exit code 0 means that the feed has all of it; `receive` exits 1 if the feed lacks any of the samples (docs/digitisers.md).

**Cause.** `vouch_for` asks only about packets that reached the sequencer. It ignores `malformed`, even for the stream's own sender and address. This remains of [1360](1360-capture-succeeds-with-samples-unlogged.md).

**Fix.** `Omissions` notes where unreadable packets came that went the stream's way. If the capture lacks samples just there, `receive` exits 1. One that is cut short or in fragments is enough, now also over IPv6, or four of another format.
To fail for any `malformed` packet was rejected: captures have other traffic.

**Cost.** Fragments are still not joined, and their gap is flagged if whole packets follow. Another thread's unreadable packets at a capture's very end give exit code 1 too, unless [they have their headers](1690-fragments-by-another-route-pass.md).

**Test.** `radio/tests/system/captures/capture_fails_if_its_packets_are_left_out.py`, and `Packets.UnreadableOnesOfACaptureCountWhereItsStreamLacksSamples`.

**Found by** a tester of the clients and connectors.
