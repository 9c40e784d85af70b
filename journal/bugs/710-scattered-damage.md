# 710: Much scattered damage on one disk held its agent up for hours

It mended a record a second, was taken for dead again and again, and the coordinator could be caught too.

**Cause.** Finding the gaps in a set of rounds took time quadratic in their number, and the repair did it for each gap.

**Fix.** The set's operations are linear, and the repair looks only for the next gap.

**Test.** `tests/system/disks/scattered_damage_is_mended.py`.

**Found by** an independent tester of the log.
