# 5205: A plain `submit` undid a later `--retain all`

**How it showed.** Both commands waited for the agents, and both exited 0. Five times in six the run then had its old retention, and trimmed, though in either order of the two it would have kept all.

**Cause.** As in [5203](5203-a-resumption-takes-an-old-retention.md), the client fills in what is left out, and the coordinator took that for an order. That fix only made the moment between the two shorter.

**Fix.** A resumption whose retention is the one that it read says so, and the coordinator keeps whichever the run has by then.

**Not chosen.** Drawing the order's ticket before the options are read. The other command may draw its own sooner, and yet be carried out in between.

**Left.** The other options can still be undone by a submission in the same moment. None of them deletes anything.

**Test.** `Orders.AResumptionThatLeavesTheRetentionOutUndoesNoChangeOfIt`. It uses the new field, so only the trial's script was seen to fail on the old code.

**Found by** a trial.
