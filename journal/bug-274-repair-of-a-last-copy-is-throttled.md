# 274: Rounds with one copy left were mended at the throttle's least rate

In the checker's `giants` some 190 rounds had one copy within reach for 54 s, while the live run wrote several times as fast as they were copied.

**Cause.** All repair took turns under one throttle, however little was left of a segment.

**Fix.** The coordinator names the copies of segments of which some round has only one left. Those are fetched first, and are not throttled at either end.
A third copy still gets only what the live runs leave over, and at least 16 MiB/s.

**Test.** `Repair.IsThrottledUnlessOnlyOneCopyIsLeft`. `giants` itself needs 36 GB of disk, and has not been run since.

**Cost.** A live run may fall behind while a last copy is being doubled. A directive has a field more.

**Found by** the review that listed the known bugs at c29404f.
