# 127: a stage that stuck in `state()` or its constructor was never restarted

**How it showed.** The run stood still for ever, with no problem in status.

**Cause.** The agent watched only `step()`.

**Fix.** A node says when it is loading or making its stage, and saving or restoring its state, and is replaced as for a round that never ends. It gets longer for a large
state, and four times what it has been seen to need. The copy of a process that saves a large state has a time limit of its own.

**Test.** `tests/system/failover/stage_that_hangs_outside_step_is_restarted.py`, with its case `step`.

**Cost.** A constructor or a `state()` that takes over 6 s may cost a rewind or two before it is given its time.

**Found by** the review that listed the known bugs at c29404f.
