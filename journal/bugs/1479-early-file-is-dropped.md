# 1479: A file that comes too early in a capture is dropped, with exit code 0

**Symptom.** Eleven files are joined as a shell's `*` sorts them: 0, 1, 10, 2 and so on. `receive --pcap` counts all of file 10 as `early`, logs none of it, and exits 0. So it did with files of 6 s and 600 packets.

**Promise.** Exit code 0 means that the feed has all of a capture (docs/digitisers.md).

**Cause.** The file is taken for a false jump, since the stream comes back. `vouch_for` looks only at packets that came too late, not at early ones whose place nothing else has filled.

**Fix.** Four or more packets in a row that were left out as `early`, and whose place nothing else has filled, give exit code 1.
That left a file of one to three packets. So fewer do too, if they fit a gap in the stream or follow its end. Any others are taken for wrong stamps.

**Cost.** So does a false jump beyond the end of a capture, and a wrong stamp that happens to name a gap.

**Test.** `radio/tests/system/captures/capture_fails_if_a_file_is_left_out_as_early.py`, and `capture_fails_if_a_tiny_file_is_left_out_as_early.py` beside it.

**Found by** a tester of the fixes to the inputs.
