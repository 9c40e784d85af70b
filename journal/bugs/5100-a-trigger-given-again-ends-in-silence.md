# 5100: A trigger that was given again after a resumption ended in silence

**How it showed.** A run was stopped and resumed while its trigger still wrote its last dumps. `trigger`, given again as the manual says, found its run under way and exited 0. That run then stopped itself, and no later event was dumped.

**Cause.** The source took the output's end for final, however long the dumps took.

**Fix.** It goes on watching while it writes, and reads on if the run is under way again or has more output. It stops itself only if the run has still ended once all is written.

**Left.** A resumption and a `trigger` that both fall between that last look and the stop, which is one request. Stopping the old trigger first would close that, but a repeated command would then interrupt every dump.

**Test.** `test_a_guests_trigger_pins_what_only_the_host_has_and_outlasts_a_stop`, in `radio/tests/system/correlator/trigger_retention_test.py`. Without the fixes it fails earlier, at [5103](5103-a-guests-trigger-pins-too-little.md), so only the trial's own script was seen to fail for this bug.

**Found by** a trial.
