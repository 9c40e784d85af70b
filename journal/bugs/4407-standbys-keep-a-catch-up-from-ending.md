# 4407: Standbys kept a catch-up from ending

**Found** by a trial: 24 antennas with standbys on disks that were 30% busy did not catch up in three minutes.

**Cause.** After 0.4 s the standby was asked for what the head's machine was still reading. After 2 s it was hung up on, and asked again. The abandoned reads stayed in its queue.

**Fix.** [Slow is not absent](../observatory/slow-is-not-absent.md): a read has a name, and outlasts its question. Another machine is asked for the same only after `--hold`.

**Test.** `Receiving.AStandbyIsNotAskedForWhatTheHeadIsStillReading`, in `tests/sim/failover/receivers_test.cpp`.
