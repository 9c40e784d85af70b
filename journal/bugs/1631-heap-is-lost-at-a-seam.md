# 1631: A heap that lies in two captures is lost, and both exit 0

**Open.** A SPEAD heap has four packets, and one file ends after two of them. Where heaps are whole rounds, as 4,096 samples are in frames of 4 KB, `receive --pcap` exits 0, and does not count those two. The next file exits 0 too, and the heap is flagged for good. That is three seams in four.

Also, if two packets changed places across a seam, the first file has the gap flagged, with exit code 0. No later command can log that packet.

**Promise.** For a capture, exit code 0 means that the feed has all of it, and no flags are logged where the next file may have the rest (docs/digitisers.md).

**Cause.** `vouch_for` does not ask `HeapAssembler` for unfinished heaps. `Sequencer::finish` flags gaps that are still within the patience. Both remain of [1209](1209-samples-are-lost-at-each-seam.md).

**Test.** `radio/tests/system/captures/no_packet_is_lost_at_a_seam.py`

**Found by** a tester of the clients and connectors.
