#!/usr/bin/python3
"""docs/correlator.md: `missing` logs flags for an antenna for as long as `operate` runs, so that the graph goes on.

Two antennas of five die, and each is given as `missing` to an `operate` of its own. With --control one has both."""
# Bug: 1931
import sys

from support.lab import Lab, T, design, feed_status, need, ok, until

FRAME, DEATH, ROUNDS = b"\x05" * 256, 200, 1000
ORDERS = ["missing ant3\n", "missing ant4\n"]

with Lab() as c:
    design(c.graph, "--inputs", 5, "--bandwidth", 64000, "--channels", 8, "--integration", 128)
    c.run()
    for antenna in range(5):
        ok(c("feed", f"ant{antenna}", input=FRAME * (ROUNDS if antenna < 3 else DEATH)), "feed")
    for number, orders in enumerate(["".join(ORDERS)] if "--control" in sys.argv else ORDERS):
        (c.root / f"orders{number}").write_text(orders)
        c.start(f"operate{number}", [T, "operate", *c.at, "--orders", c.root / f"orders{number}"])
        need(until(lambda: "is missing" in (c.root / f"operate{number}.log").read_text()), "the order was not taken")
    goes_on = until(lambda: c.saved() >= ROUNDS, 20)
    print(f"of {ROUNDS} rounds, the missing antennas have", [feed_status(c, f"ant{n}")["acked"] for n in (3, 4)])
    sys.exit(int(not goes_on))
