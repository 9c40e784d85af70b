# 2970: Inherited orders replaced those of `--orders`

**Kind.** Wrong answer.

**Cause.** A file's orders become the graph's first values, and logged orders replace those. `--after` hands the old run's logged orders on, so they won in silence. So they did over a graph from `correlator --orders`, under `--after` or `switch`. A replay fixes the file's values, and was right.

**Fix.** `submit` refuses `--orders` with `--after RUN`. Any inheritance is refused if an order would replace a value that the new graph sets, and the old one had otherwise. Letting the file win as a replay does would have shut out the new run's operator too.

**It was left for a value that is reset.** `correlator --orders` with `gain=1`, `phase=0` or `delay=0` wrote the same graph as with no such line, so the old orders won again. Now the graph states what the user gave, and the check reads the file, not the parameters with their defaults filled in.
To refuse whenever a value differs from the old graph's would have missed an old graph that had the default too, and barred one that merely leaves the value out, which does want the orders.

**Tests.** `first_orders_test.py`, `inherited_orders_test.cpp`.
