# 777: a recovery may take back the trim of an output

**Open.** If etcd is put back to a snapshot and recovered with a machine away, an output of a run with `--retain` may start at an earlier round than status had shown, though those rounds may have been deleted. Bring every machine back before `recover`, or read from the round that was shown.

**How it showed.** In one of several thousand seeds of `--operators --shifts`. A stopped run's output had been trimmed to round 35, and after the recovery started at 17. The seed ends there, so what a reader would get is not known.

**Cause.** Not traced. The recovered plan has the later version's feed and orders, but the snapshot's layout of the output, which points at the choice between outputs in `absorb` (`coordinator/reconcile`).

**What was tried.** Nothing yet.

**Test.** `tests/bugs/777_recovery_takes_back_a_trim.py`, which runs that seed, and may fail. A change that moves the draws hides the bug.

**Found by** the simulator, seed 1104133.
