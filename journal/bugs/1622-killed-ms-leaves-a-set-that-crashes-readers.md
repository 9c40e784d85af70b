# 1622: `ms` that is killed in a write leaves a set that crashes its readers

**How it showed.** The set opens, with the rows that it had. But to read a whole column, such as TIME, overruns casacore's buffer, and the reader dies: `double free or corruption`. That followed 8 of 109 kills at random moments of a busy `ms`.

**Promise.** If `ms` is killed or its disk fills, the set keeps the integrations that it had (docs/correlator.md).

**Cause.** The stand-in of [1422](1422-full-disk-ruins-a-set.md) has a hard link to `table.f0`, as if that were only data. It also has its storage manager's index, which is rewritten in place, and then counts more rows than the stand-in's `table.dat`.

**Fix.** Every column of the main table is tiled, so its data is in files that only grow, apart from its index. Of a table that changes, only those are linked. To copy `table.f0` instead would cost 70 bytes for each row so far, at every integration. 72 sets that were left by kills, 11 of them in a write, were then read whole.

**Cost.** Three small files more are copied for each integration.

**Test.** `radio/tests/system/correlator/killed_ms_leaves_a_set_that_can_be_read.py`

**Found by** a tester of the clients and connectors.
