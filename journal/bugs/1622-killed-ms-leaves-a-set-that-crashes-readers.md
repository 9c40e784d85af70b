# 1622: `ms` that is killed in a write leaves a set that crashes its readers

**Open.** The set opens, with the rows that it had. But to read a whole column, such as TIME, overruns casacore's buffer, and the reader dies: `double free or corruption`. That followed 8 of 109 kills at random moments of a busy `ms`.

**Promise.** If `ms` is killed or its disk fills, the set keeps the integrations that it had (docs/correlator.md).

**Cause.** By the code, the stand-in of [1422](1422-full-disk-ruins-a-set.md) has a hard link to `table.f0`, as if that were only data. It also has its storage manager's index, which is rewritten in place, and then counts more rows than the stand-in's `table.dat`.

**Test.** `radio/tests/system/correlator/killed_ms_leaves_a_set_that_can_be_read.py`

**Found by** a tester of the clients and connectors.
