# 2014: What a killed `ms` leaves on NFS makes the next one fail

**How it showed.** Where two names cannot be swapped, a killed `ms` may leave `NAME.moved` beside the whole set. A later `ms` that writes that name exits 1 with "Directory not empty".

**Promise.** docs/correlator.md: `ms` can be given again, and a kill leaves only `.NAME.writing` to remove beside the set.

**Cause.** `swap_names` renames the set to `NAME.moved`, and nothing clears an old one away.

**Fix.** The set is moved aside under the first such name that is free.

**Cost.** None.

**Test.** `radio/tests/system/correlator/killed_ms_can_be_given_again_on_nfs.py`.

**Found by** a tester of the fixes.
