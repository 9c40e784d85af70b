# 4204: `switch` dropped a run's end

**Kind.** A correlator with `--retain` could not be switched, and that showed only once the next recording had started. Found by a trial.

**Cause.** The next run got the retention but not the end, without which a delay model forbids trimming.

**Fix.** The end is carried over, as the same input in the next graph's rounds. Each next run's options, and each guest's fit to its recording, are checked before anything starts.

**Test.** `TheNextGuestHasTheOldOnesEnd` and `AGuestThatDoesNotFitIsRefusedBeforeAnythingStarts` in `tests/sim/runs/switch_test.cpp`.
