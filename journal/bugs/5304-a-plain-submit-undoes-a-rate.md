# 5304: A plain `submit` undoes a later `--rate`

**Open.** No fix has been tried.

**How it shows.** As [5205](5205-a-plain-submit-undoes-retain-all.md), about one time in nine.

**Cause.** Only the retention is left to the coordinator. The request should say all that was left out.

**Test.** `Orders.AResumptionThatLeavesTheRateOutUndoesNoChangeOfIt`, which is expected to fail.

**Found by** a trial.
