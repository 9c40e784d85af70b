# 1445: An ended replay's output is not computed again while its three machines are away

**How it showed.** `read` waits, though four machines are up and have the input. A guest's output is computed again within seconds.

**Promise.** docs/limits.md: machines that are merely away are given "at least 3 s" before output is computed again. Data that can be recomputed is not waited for.

**Cause.** `Plan::is_replay_to_be_mended` is true only once rounds are `lost` or to be recomputed. Until then `can_borrow` is false, so the replay has no start, and `Recomputation` never asks for rounds that are only out of reach.

**Fix.** A replay counts as one to be mended as soon as a holder of its output is down.

**Cost.** Meanwhile the run that it repeats is kept open too.

**Test.** `tests/system/archives/replays_output_is_made_again_while_its_machines_are_away.py`.

**Found by** a tester of the operator's tools.
