# 2908: `export --follow` stopped at a folder that had lost its manifest

**Kind.** Hang, with no loss: it exited 2 each time, and its pin held the rounds.

**Cause.** The fix of [2900](2900-export-hands-over-a-spent-archive.md) looked only at remains that still had a manifest.

**Fix.** A span's folder with neither a manifest nor the notes of an unfinished export is removed, and written again.

**Test.** `export_writes_a_span_again_that_lost_its_manifest.py`.
