# 1501: `ms` gives an interrupted run's unfinished scan its final name, and then cannot go on

**How it showed.** `ms --dir` on a run that was interrupted with Ctrl-C leaves `night-2.ms` with a few seconds of a scan of 59, and exit code 0. Once the run has been resumed, the same command exits 2 at that set, and writes no later scan.

**Promise.** docs/correlator.md: a set is `NAME.partial` "until the scan has ended", and the same `ms` may be given again.

**Cause.** `SubBand` in `radio/ms/commands.cpp` takes `cluster.is_stopped()` for the end of the run, though its plan has not ended. This is what is left of bug 1266.

**Fix.** Only the run's own end counts, and not that its cluster has stopped.

**Test.** `radio/tests/system/correlator/ms_goes_on_after_an_interrupted_run.py`.

**Found by** a tester of the correlator.
