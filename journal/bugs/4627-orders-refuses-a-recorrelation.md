# 4627: `orders` refused a recorrelation

**Kind.** Wrong refusal, found by a trial.

**How it showed.** It said that the control feed belonged to another run. So did `submit --after`.

**Cause.** Both read that feed from the replay.

**Fix.** `orders` reads it from the run that has it. `--after` a replay is refused, with the way out: its `--orders` hold against the night's, which no heir could repeat.

**Test.** `first_orders_test.py`.
