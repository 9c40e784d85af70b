# 1644: Output in the oldest third of a retention is not computed again

**How it showed.** A round that `--retain` still keeps loses every copy. It is called lost, though its input and the record before it are there, and an audit of it says `identical`. If `--retain` was added when the run was resumed, that goes for later rounds too.

**Promise.** Promise 2: "If every copy is gone, the rounds are computed again from the logged input."

**Cause.** `CutKeeper::choose_retained` keeps a checkpoint for each third of the retention, and none while there is no retention. Trimming goes on between them. `recorded_starts` assumes that such a run "has checkpoints for the rounds that it retains", and offers it only the records of pins.

**Fix.** One rule serves every kind of run (`mending_starts`). While some output is lost, suspect or out of reach, the run may go back to the last record before it, in each unbroken span of its input. So a replay is short too, and no longer begins at round 0.

**Cost.** None while all output is there. Rounds before the first record that still has its input, under one stride, cannot be made again.

**Test.** `tests/system/logs/output_is_made_again_throughout_the_retention.py`.

**Found by** a tester of the operator's tools.

**The rest.** Input is now trimmed only up to the kept checkpoint before the oldest retained output ([why, and where not](../recovery/room-is-promised.md#input-is-kept-for-the-oldest-output)). The test is `RetainedOutput`, in `tests/sim/logs/promised_room_test.cpp`.
