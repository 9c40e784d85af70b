# 2720: An order for a correlator with no end does not reach the next

**How it showed.** `late` is submitted `--after early`, which has no `--to`. `operate --run early` takes a new field, and `late` stays on the old one, with no message.

**Cause.** A successor was known only by outlasting its predecessor, and nothing outlasts a run with no end.

**Fix.** A guest notes the run that it came after. While it is under way, `operate` refuses orders for that run without `--this-run-only`.

An order that was given during the very submission still reached only the first, until [2858](2858-order-during-a-submission-is-lost.md).

**Test.** `radio/tests/system/correlator/next_correlator_inherits_orders.py endless`.
