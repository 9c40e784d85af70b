# 1962: A packet that is overtaken by many across two files is flagged

**Open.** A stream lies in two files, which are given one at a time. One packet is overtaken by eight or more, far more than any before it, and so begins the second file. The first has its place flagged, and exits 0. For the second, `receive` exits 1. `feed --from` passes the frame over, as it is told to.

**Promise.** No flags are logged where the next file may have the rest (docs/digitisers.md).

**Cause.** The first file is, byte for byte, a night's last with one packet lost. This remains of [1631](1631-heap-is-lost-at-a-seam.md).

**What was tried.** To leave open any gap within the whole patience of the end. That saves the packet, but most lossy files then fail until they are given again with `--until`, and a pipe that cannot be given again loses its last 64 packets instead.
Files that are given as one lose nothing.

**Test.** `radio/tests/system/captures/packet_overtaken_far_across_two_files_is_logged.py`

**Found by** the developer who fixed 1631.
