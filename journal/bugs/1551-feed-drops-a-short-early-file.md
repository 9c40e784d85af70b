# 1551: `feed --vdif` drops a short file that comes too early, with exit code 0

**How it showed.** Eleven files are joined as a shell's `*` sorts them. The latest has 40 frames. They are counted as `repeated or too late`, and the exit code is 0. `receive` exits 1.

**Promise.** `feed` exits 1 if it leaves samples unlogged (docs/correlator.md).

**Cause.** `VdifConverter::hold` drops them as strays, and `vouch` does not ask whether their place was filled. [1479](1479-early-file-is-dropped.md) was fixed only in `receive`.

**Fix.** Every valid frame that is left out for its stamp is noted until another fills its place. That includes those beyond `--max-gap`, early or late, which were counted as damaged.
`feed` exits 1 if any remains, but for up to three in a row that left a gap just where they came: those have damaged stamps.

**Cost.** Four damaged stamps in a row, or a stray frame too many, whose place nothing fills, give exit code 1 too.

**Test.** `radio/tests/system/vdif/feed_fails_if_a_short_file_is_left_out_as_early.py`, and `Vdif.NorIfAPartComesFarFromItsTimeHoweverShortThatIs`.

**Found by** a tester of the fixes to the sources.
