# 1441: None of a replay's output is computed again once its first round of input is trimmed

**How it showed.** A later round that loses every copy is called lost, though its input and the replay's checkpoint before it are there: an audit of those very rounds had just said `identical`.

**Promise.** Promise 2: "If every copy is gone, the rounds are computed again from the logged input." docs/audits.md says so of a replay.

**Cause.** `can_borrow` asks `why_rerun_fails`, which wants all input from the replay's first cut on. And `CutKeeper::recorded_starts` offers a replay no start but that cut.

**Fix.** A replay that is to be mended notes where its input now begins (`follow_lenders`), and goes back to its own first record from there on.

**Cost.** The rounds before that record stay lost.

**Test.** `tests/system/archives/replays_output_is_made_again_after_its_start_is_trimmed.py`.

**Found by** a tester of the operator's tools.
