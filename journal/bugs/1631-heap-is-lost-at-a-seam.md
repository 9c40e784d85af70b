# 1631: A heap that lies in two captures is lost, and both exit 0

**How it showed.** A SPEAD heap has four packets, and one file ends after two of them. Where heaps are whole rounds, as 4,096 samples are in frames of 4 KB, `receive --pcap` exits 0, and does not count those two. The next file exits 0 too, and the heap is flagged for good. That is three seams in four.

Also, if two packets changed places across a seam, the first file has the gap flagged, with exit code 0. No later command can log that packet.

**Promise.** For a capture, exit code 0 means that the feed has all of it, and no flags are logged where the next file may have the rest (docs/digitisers.md).

**Cause.** `vouch_for` does not ask `HeapAssembler` for unfinished heaps. `Sequencer::finish` flags gaps that are still within the patience. Both remain of [1209](1209-samples-are-lost-at-each-seam.md).

**Fix.** A capture also "ends within a round" if it has begun a later heap, or has a gap among its last 8 packets, or within twice the worst disorder that it has shown. Nothing is flagged there, and the exit code is 1.
`feed --vdif` has the same rule, with exit code 2, unless a damaged frame accounts for the gap.

**Cost.** A night's last file needs the `--until` that the message names if it has such a gap. To allow the whole patience was tried: it failed an ordinary capture that had lost one packet in fifty. So a packet that is much later than any before it [is still flagged at a seam](1962-packet-far-overtaken-at-a-seam-is-flagged.md).

**Test.** `radio/tests/system/captures/no_packet_is_lost_at_a_seam.py`, `radio/tests/system/vdif/frame_overtaken_across_two_files_is_logged.py`, and `Vdif.AGapNearTheEndIsLeftToTheNextFile`.

**Found by** a tester of the clients and connectors.
