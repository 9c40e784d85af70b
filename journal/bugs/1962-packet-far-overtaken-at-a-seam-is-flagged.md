# 1962: A packet that is overtaken by many across two files is flagged

**How it showed.** A stream lies in two files, which are given one at a time. One packet is overtaken by eight or more, far more than any before it, and so begins the second file. The first has its place flagged, and exits 0. For the second, `receive` exits 1. `feed --from` passes the frame over, as it is told to.

**Promise.** No flags are logged where the next file may have the rest (docs/digitisers.md).

**Cause.** The first file is, byte for byte, a night's last with one packet lost. This remains of [1631](1631-heap-is-lost-at-a-seam.md).

**What was tried.** To leave open any gap within the whole patience of the end. That saves the packet, but most lossy files then fail until they are given again with `--until`, and a pipe that cannot be given again loses its last 64 packets instead.
Files that are given as one lose nothing.

Then the whole patience was given only to a file's first gap, so that lossy files would end as before. Both cases of the test passed, and so did those of lossy captures.
But a recording whose only loss is its 30th frame from the end had just 970 of its 999 frames logged, with exit code 2 (`frames_that_overtake_near_the_end_are_logged.py`). That was undone.

**Fix.** Only the user says where input ends. Without `--until`, no gap within the patience of the end is flagged, and the message names the `--until` to give. A pipe that cannot be given again should have it from the start.

**Test.** `radio/tests/system/captures/packet_overtaken_far_across_two_files_is_logged.py`

**Found by** the developer who fixed 1631.
