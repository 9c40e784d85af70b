# 1244: a dump that was fed back gave other frames

**Found by** a tester of the correlator.

**How it showed.** A sample of (-128, 5) came back as (-127, 5), and flags in gaps of under 8 bytes as clipped values.

**Cause.** The decoder raises code 0 to -127, so that a recorder's clipping never passes for a flag.

**Fix.** A file that has such values says so in an extended header of its own, and `feed --vdif` takes its codes as they are. Other dumps still have EDV 0.

**What failed.** To keep -128 for all recorders would not bring back short flags, and a feed that was resumed after an upgrade would differ from its log.

**Cost.** Such a file is begun again when the first of those values is met.

**Test.** `radio/tests/system/correlator/nothing_is_left_out_test.py`.
