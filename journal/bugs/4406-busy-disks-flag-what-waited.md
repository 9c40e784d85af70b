# 4406: A catch-up on busy disks flagged the samples that had waited

**Found** by a trial: 48 antennas, disks 40% busy, and a pause of 66 s. Most of that time was logged as flags.

**Cause.** A pull was answered only when its read had ended. Reads queued for over `--hold`, so the head took its own machine for absent.

**Fix.** [Slow is not absent](../observatory/slow-is-not-absent.md): every pull is answered within 0.2 s, and its read goes on.

**Test.** `SlowDisk.HasNothingFlaggedAndReadsNothingTwice`, in `tests/sim/failover/receivers_test.cpp`.
