# 1629: `ms` fails on more than 20 sub-bands

**How it showed.** With the usual soft limit of 1,024 descriptors, `ms` exits 1 at the first integration of the 21st sub-band: `Too many open files`. No set is finished. For 512 inputs on 600 machines, `correlator` makes 24 sub-bands of 1,024 channels, and 93 of 4,096.

**Promise.** The checklist's one `ms` writes a set for each scan and sub-band (docs/checklist.md).

**Cause.** Since the fix of [1242](1242-ms-saved-part-of-the-band.md), one process has a set open for every sub-band, with about 50 descriptors each. It does not raise its soft limit.

**Fix.** `ms` raises its soft limit to the hard one, as an agent does.

**Cost.** None.

**Test.** `radio/tests/system/correlator/ms_writes_many_sub_bands.py`

**Found by** a tester of the clients and connectors.
