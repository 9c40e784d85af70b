# 4214: `export --follow` of a guest stopped when its host's trim passed it

**Kind.** It exited 2, and its pin filled the disks. Found by a trial.

**Cause.** A lease on all that the host had left became empty between the question and the request, and was refused.

**Fix.** An export of outputs takes no lease on the host. Any other goes on without a lease that a trim has overtaken, as it does if the trim comes first.

**Test.** `ThatATrimHasOvertakenAreRefusedForThat` in `tests/sim/runs/leased_pin_test.cpp` has the coordinator's side, and the case `trimmed` of `tests/system/archives/export_follows_a_run.py` an export with no lease on the host. No test forces the race in the command.
