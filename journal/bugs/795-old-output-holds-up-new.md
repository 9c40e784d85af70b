# 795: While old output is computed again, no new output is

**Open.** Every copy of some old output is lost: the run goes back to the checkpoint before it, and new output waits until the replay has caught up; feeds go on, and nothing is lost. Mend disks as status names them, so that no round loses all three copies.

That falls short of B15, and is what is left of W12.

**Cause.** A run has one set of nodes, and so is at one round at a time.

**What was tried.** Nothing was built. It would take a second set of nodes that writes into the first one's logs, which a replay cannot do.

**Test.** `tests/system/logs/new_output_goes_on_while_old_is_recomputed.py`, which is expected to fail.

**Found by** the list of promises, as the known limit W12.
