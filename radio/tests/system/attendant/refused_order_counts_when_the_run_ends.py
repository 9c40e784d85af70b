#!/usr/bin/python3
"""C27: `operate` exits 0 only once every order is logged.

A script gives `missing`, and a scan that lacks its declination. `operate` stands in until the run is stopped.
With --control no antenna is missing."""
# Bug: 1934
import sys

from support.lab import Lab, T, design, need, ok, sp, until

with Lab() as c:
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--control")
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    operator = c.start("operate", [T, "operate", *c.at], stdin=sp.PIPE)
    operator.stdin.write(b"missing ant1\n" * ("--control" not in sys.argv) + b"scan now new 210\n")
    operator.stdin.close()
    need(until(lambda: "write a scan as" in (c.root / "operate.log").read_text()), "the order was not refused")
    ok(c("stop"), "stop")
    print("operate exits", operator.wait(60))
    sys.exit(int(operator.returncode == 0))
