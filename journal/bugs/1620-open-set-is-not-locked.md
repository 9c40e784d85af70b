# 1620: The set that `ms` is writing is not locked, and another program ruins it

**How it showed.** While `ms --follow` runs, a calibration adds its columns to the set. Both exit 0, and the whole night's set can no longer be opened: `mismatch in #row`. Flags that are set meanwhile vanish without a word, and WSClean aborts. At 5a247431 each of those waited, and the set was sound.

**Promise.** One set for the whole night is locked until `ms` ends (docs/correlator.md). Beyond the retention the sets are the only copy (docs/checklist.md).

**Cause.** `StandIn::take_its_place` copies `table.lock` with the headers. To close any descriptor of a file drops all the process's `fcntl` locks on it, while casacore believes that it still has its own. And during a write, the name leads to the copy, which nobody has locked. It came with the fix of [1422](1422-full-disk-ruins-a-set.md).

**Fix.** `StandIn` holds the lock in casacore's place, as a lock of its open file, and the stand-in has a hard link to that file. casacore's own lock could not be shared so: it writes the count of rows there, which would be ahead of the stand-in's headers.

**Cost.** None.

**Test.** `radio/tests/system/correlator/set_is_locked_until_ms_ends.py`

**Found by** a tester of the clients and connectors.
