# 1479: A file that comes too early in a capture is dropped, with exit code 0

**Symptom.** Eleven files are joined as a shell's `*` sorts them: 0, 1, 10, 2 and so on. `receive --pcap` counts all of file 10 as `early`, logs none of it, and exits 0. So it did with files of 6 s and 600 packets.

**Promise.** Exit code 0 means that the feed has all of a capture (docs/digitisers.md).

**Cause.** The file is taken for a false jump, since the stream comes back. `vouch_for` looks only at packets that came too late, not at early ones whose place nothing else has filled.

**Fix.** Four or more packets in a row that were left out as `early`, and whose place nothing else has filled, give exit code 1.

**Cost.** So does a false jump beyond the end of a capture.

**Test.** `radio/tests/system/captures/capture_fails_if_a_file_is_left_out_as_early.py`

**Found by** a tester of the fixes to the inputs.
