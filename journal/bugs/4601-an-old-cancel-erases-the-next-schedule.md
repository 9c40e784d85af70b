# 4601: An old `cancel` erased the next correlator's schedule

**Kind.** Wrong answer, found by a trial.

**How it showed.** After `switch`, none of the new scans was observed.

**Cause.** Every change of schedule was inherited, and applied to a plan that the operator had never seen.

**Fix.** A `cancel` that would take a new scan is left out, with the ordered scans that it cancelled. If the new schedule also keeps a cancelled scan, it is refused by that scan's name. See [the rule](../observatory/between-runs-by-name.md).

To order the new scans again after the `cancel` was the other way. The run after that would have inherited them as an operator's.

**Test.** `next_run_test.cpp`.
