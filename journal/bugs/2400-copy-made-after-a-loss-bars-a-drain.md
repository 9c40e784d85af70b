# 2400: A machine that copied a segment after its loss could not be drained

**How it showed.** The test of [858](858-drain-gives-up-over-rounds-that-it-never-had.md) failed now and then. `drain` exited 1, and said that the machine kept a damaged copy. It had none.

**Promise.** S8: `drain` returns when nothing depends on the machine.

**Cause.** Four machines lose their power together. If a holder is missed first, the machine that is to be drained is named in its place, and copies the segment when it is back.
A segment with a lost round is never full, so no holder of it was ever let go.

**Fix.** Each copy says whether its files have a record of any lost round. One that has none can be spared once all the other rounds have their full redundancy elsewhere (`Survey::to_spare`).

**Rejected.** Striking off a drained holder while it is down: it may have the last sound copy of some round. Striking off one that reports an empty copy: it begins to fetch before it reports.

**Cost.** One more field in a report.

**Test.** `tests/system/logs/drain_releases_a_copy_made_after_the_loss.py`, which was seen to fail without the fix.

**Its set-up had a race.** It damaged three copies in turn, with a sync after each. The scrub reads so short a log ten times a second, so after a slow sync it mended the first copy from the next, and nothing was lost.
That showed once in CI and not in 84 more runs; with 0.3 s between the copies it showed in 3 of 3. The test now damages whatever copy is sound until the loss shows, with no sync. To repeat it with the syncs was not enough. Two other tests of `drain` had the same race.

**Found by** CI.
