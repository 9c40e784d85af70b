# 1665: A guest's output within its host's pin is not computed again while its holders are away

**How it showed.** A recording has `--retain`, and a pin that trimming has passed. Of seven machines, the three with its guest's output go off. The rounds within the retention are computed again. Those within the pin mostly are not, though their input and their records are on machines that are up.

**Promise.** Promise 2: output whose every copy is away is computed again, also within a pin.

**Cause.** `mending_starts` offers a record for rounds that are merely away only while no holder of their segment is up. But once any of its rounds is to be computed again, the head is made a holder. This is what is left of [1642](1642-guests-output-is-not-made-again.md).

**Fix.** A segment of which two holders are down counts as well. A wrong guess was that the records lay on the output's own three machines. They do, but this pin begins at round 0, and needs none.

**Cost.** The coordinator gathers the checkpoints afresh at each step while two holders of an output are down.

**Test.** `tests/system/archives/pinned_output_is_made_again_while_its_holders_are_away.py`.

**Found by** a tester of the fixes.
