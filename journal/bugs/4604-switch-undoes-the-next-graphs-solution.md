# 4604: An old order replaced the next graph's solution

**Kind.** Wrong answer, found by a trial.

**How it showed.** A rough phase that was ordered at dusk held against the one in the next graph.

**Cause.** That of [2970](2970-inherited-orders-replace-a-file.md).

**Fix.** The same: it is refused by the input's name.

**Test.** `inherited_orders_test.cpp`.
