# 1551: `feed --vdif` drops a short file that comes too early, with exit code 0

**Open.** Eleven files are joined as a shell's `*` sorts them. The latest has 40 frames. They are counted as `repeated or too late`, and the exit code is 0. `receive` exits 1.

**Promise.** `feed` exits 1 if it leaves samples unlogged (docs/correlator.md).

**Cause.** `VdifConverter::hold` drops them as strays, and `vouch` does not ask whether their place was filled. [1479](1479-early-file-is-dropped.md) was fixed only in `receive`.

**Test.** `radio/tests/system/vdif/feed_fails_if_a_short_file_is_left_out_as_early.py`

**Found by** a tester of the fixes to the sources.
