# 1941: A fork bars a guest of rounds that both versions share

**How it showed.** A guest is done at round 800. Later its host forks at round 1,000. The guest's audit and replay are refused for good, also once the fork is deleted, and output that loses every copy is called lost, though the host has its input.

**Promise.** Promise 2: output that has lost every copy is computed again from the logged input. A guest is audited as any run, while its host has the input.

**Cause.** `why_host_is_lost` takes any rival that knew of the guest's submission for other input, wherever the two versions part. [1661](1661-fork-bars-a-replay-of-shared-rounds.md) mended that only for replays.

**Fix.** A run notes where each of its forks parts from it. Guests and re-runs alike are barred only if they need input from there on. That replaces the guess of 1661.

**Cost.** One more field for each fork.

**Test.** `tests/system/recovery/guest_of_shared_rounds_outlasts_a_fork.py`.

**Found by** a tester of the operator's tools.
