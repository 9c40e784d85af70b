# 4605: `orders` left out what had been ordered back to 0 or 1

**Kind.** Wrong answer, found by a trial.

**How it showed.** The next graph had the layout's wrong delay again.

**Cause.** Default values were not printed, but a file's reader starts from the layout's.

**Fix.** Every value that the graph or an order has set is printed, and a delay always has its rate. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`.
