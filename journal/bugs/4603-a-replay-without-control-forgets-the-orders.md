# 4603: A replay without `--control` forgot the night's orders

**Kind.** Wrong answer, found by a trial.

**How it showed.** It stayed on the first field, and took a flagged antenna for good.

**Cause.** Orders were looked at only if the new graph took them.

**Fix.** It is refused if the run has had any. `recorrelate --no-orders` still passes over them. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`, `first_orders_test.py`.
