# 1264: A stage that crashed in every large save never failed its run

**How it showed.** The node was started again without end, and status blamed the machine's memory.

**Cause.** The node answered any death of its copy by killing itself, and a kill is not counted as a crash. It had also gone on to another round each time, so three deaths would not have been in one round.

**Fix.** It dies of the copy's signal, and gives the cut as its round.

**Cost.** None.

**Test.** `tests/system/failover/state_anywhere_test.py`.

**Found by** the review that listed the known bugs at 5a247431.
