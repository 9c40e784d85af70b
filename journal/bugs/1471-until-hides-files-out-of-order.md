# 1471: With `--until`, files out of order are lost with exit code 0

**Symptom.** The latest file is not the last of those joined. `receive --pcap` and `feed --vdif` flag the rounds of those that follow it, and exit 0. Without `--until`, which the documents advise, both exit 1. With eleven files in the order of a shell's `*`, `feed` lost eight.

**Promise.** Exit code 0 means that the feed has all of the input (docs/digitisers.md, docs/correlator.md).

**Cause.** Both stop reading once a frame reaches `--until`, and vouch for what they have not read.

**Fix.** If they have flagged a gap, both read on beyond `--until`, and exit 1 at a frame that belongs in it.

**Cost.** Such a file is read to its end. A pipe may never end, so it gets 2 s, and what comes after that is not seen.

**Test.** `radio/tests/system/captures/until_does_not_hide_files_out_of_order.py`

**Found by** a tester of the fixes to the inputs.
