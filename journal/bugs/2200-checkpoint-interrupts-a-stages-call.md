# 2200: A checkpoint's signal interrupts a stage's poll(), and other bytes are saved

**How it showed.** A stage with 4 MiB of state waits for its child's answer with `poll()`, with no time limit. It handles no signal, and does not try again after `EINTR`. `verify-stage` passes it. On a cluster, a round after each checkpoint differs from the reference's. The run is `done`, and status is clean.

**Promise.** Promise 1, and `reference` gives the bytes that a cluster does.

**Cause.** `make_frozen_copy` installs a handler in the stage's process, and the copy's end raises its signal in the middle of a round. `SA_RESTART` does not cover `poll`, `select` or `nanosleep`. No document tells a stage's author to expect that. It is what the fix of [1901](1901-stage-reaps-the-copy-that-saves-it.md) leaves.

**Fix.** The copy ends with no signal, and the stage's process has no handler. The node looks at its copies between turns.

**Cost.** While a copy lives, its node wakes every 5 ms. A copy that dies is noticed only when the turn ends.

**Test.** `tests/system/failover/checkpoint_interrupts_no_call_of_a_stage.py`.

**Found by** a tester of the core.
