# 3003: The next correlator dropped a calibration that came from `--orders`

**Kind.** Wrong answer.

**Cause.** A file's orders become the graph's first values, and only logged orders are inherited. So after `switch`, or `submit --after RUN`, the next run had no calibration and no flags, and nothing said so.

**Fix.** Both refuse, by the input's name, if the old graph has a gain, phase, delay or bandpass other than the default, no logged order has replaced it, and the new graph does not state it. A stated default counts as a reset. `switch` checks before it starts anything.
To inherit the values was the other way. But a graph's delays also come from its layout, and size its rings, so the new graph would have had to be written again behind the user's back.

**A wrong guess.** The check of [2970](2970-inherited-orders-replace-a-file.md) compares two files' values as written, so it seemed that it might bar the way out once the old run had had logged orders too. It does not: `submit --orders` and `correlator --orders` write the same values.

**It was left for a guest with no `--after`, and for `replay --graph`.** Both now make the same check; see [the rule](../observatory/between-runs-by-name.md). The first has `--after none` as its way out, and the second a file that resets the value.
A run that follows no guest of the same host has no predecessor, and means what its graph says.

**Tests.** `inherited_orders_test.cpp`, `next_run_test.cpp`, `first_orders_test.py`.
