# 274: On a busy host a third copy is made more slowly than a fast run writes

**Open.** A machine returns to a run that writes much more than 16 MiB/s, on a host that is short of cores or disk, and what it missed has two copies instead of three for minutes; status says so, and no round is affected. Leave the machines some headroom, or stop the run until status is clean.

In the checker's `giants` some 190 rounds had one copy within reach for 54 s, while the live run wrote several times as fast as they were copied.

**Cause.** All repair took turns under one throttle, however little was left of a segment.

**Fixed so far.** The coordinator names the copies of segments of which some round has only one left. Those are fetched first, and are not throttled at either end.
A third copy still gets only what the live runs leave over, and at least 16 MiB/s.

**What is left.** `giants` was run again, on 32 cores at a load of up to 295. Seed 358583 broke `repair`: both logs still lacked their third copy when the checker gave up, though no round had only one.
Seed 366572 kept `repair`, and broke `progress` when the 12 GB disks filled. Neither was run on an idle host. To lift the throttle for third copies too was not tried:
it would take from the live run what docs/sizing.md promises it.

**Test.** `Repair.IsThrottledUnlessOnlyOneCopyIsLeft`, for the last copy. `tests/system/logs/third_copy_keeps_up_with_a_fast_run.py` runs that seed, but only when asked, since it is so heavy. A version of 40 MiB/s did not show the bug.

**Cost.** A live run may fall behind while a last copy is being doubled. A directive has a field more.

**Found by** the review that listed the known bugs at c29404f.
