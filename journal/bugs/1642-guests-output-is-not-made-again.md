# 1642: A guest's output is not computed again once its host has trimmed its start

**How it showed.** A recording has `--retain`, and its guest has none, as in docs/guests.md. A round of the guest that lies well within the retention, or within a pin of the recording, loses every copy. It is called lost, though its input and the guest's record before it are there, and an audit of it says `identical`.

**Promise.** Promise 2, which holds for guests too: "If every copy is gone, the rounds are computed again from the logged input."

**Cause.** `CutKeeper::choose_retained` spaces checkpoints by the guest's own retention, which is for ever. So it keeps one, and when the host's trimming passes that, the next is the newest. `recorded_starts` offers a run that is no re-run only the records of its own pins.

**Fix.** That of [1644](1644-oldest-retained-output-is-not-made-again.md).

**Cost.** None.

**Test.** `tests/system/archives/guests_output_is_made_again_while_its_host_has_the_input.py`.

**Found by** a tester of the operator's tools.
