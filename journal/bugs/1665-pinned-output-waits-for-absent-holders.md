# 1665: A guest's output within its host's pin is not computed again while its holders are away

**Open.** A recording has `--retain`, and a pin that trimming has passed. Of seven machines, the three with its guest's output go off. The rounds within the retention are computed again. Those within the pin mostly are not, though their input and their records are on machines that are up.

**Promise.** Promise 2: output whose every copy is away is computed again, also within a pin.

**Cause.** Not proven. `mending_starts` offers a record for rounds that are merely away only while no holder of their segment is up. But once any of its rounds is to be computed again, the head is made a holder. This is what is left of [1642](1642-guests-output-is-not-made-again.md).

**Test.** `tests/system/archives/pinned_output_is_made_again_while_its_holders_are_away.py`.

**Found by** a tester of the fixes.
