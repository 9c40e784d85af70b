# 122: a deletion in one history removed rounds that another saved later

Two machines deleted a run. Two others, on an old etcd, resumed it and saved more. When they met it was all deleted: always if the run had no feed, and
otherwise if the first two had a fast clock.

**Cause.** A tombstone had the time of the deletion, and was weighed against the time at which a feed's last written epoch was opened.

**Fix.** A tombstone keeps the version vector of the plan that was deleted (`Plan::erased`). A version outlives it if it has rounds of any log, or a pin, from
outside that. No clock is asked. Two tombstones of one run are joined.

**Test.** `ADeletion` in tests/sim/recovery/what_versions_keep_test.cpp, and tests/system/recovery/deletion_spares_rounds_saved_later.py.

**Cost.** The encodings of plans and of the index have changed. A run comes back, stopped, whenever the deletion had not heard of some of its rounds, even
if they are older than the deletion. It must then be deleted again.

**Found by** the review that listed the known bugs at c29404f.
