# 1713: A waiting guest raises TidelockStalled if its host was fed in advance

**How it showed.** The host has logged the guest's first round, but by its rate that is not due for minutes. The guest waits and status lists no problem, but the critical alert holds.

**Promise.** An alert fires only when something needs an operator (docs/alerts.md). It is what is left of 1423.

**Cause.** `waits_to_begin` is false as soon as a shared feed has passed the guest's first round, even if the run has a rate and that round is not due.

**Fix.** Logged input counts only once the guest's first round is due.

**Cost.** None.

**Test.** `tests/system/status/guest_whose_input_is_early_raises_no_alert.py`.

**Found by** a tester of the archives' fixes.
