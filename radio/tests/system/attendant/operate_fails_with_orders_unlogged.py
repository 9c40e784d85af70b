#!/usr/bin/env python3
"""Exit 0 with less than it owes. `operate --help`: "It ends once its input has, every order is logged and no antenna is missing."

A run is stopped between two parts of a night. An order on standard input is then dropped, with exit 0 and not a word, and the resumed run
does not obey it. The same order in --orders FILE gives exit 1 and "not every order was logged"."""
# Bug: 255
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    first_slice = design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--control"); c.cluster(3)
    def observe(first, end):
        ok(c("submit", c.graph, "--machines", 3, "--rate", "max"), "submit")
        for name in ("ant0", "ant1"): ok(c("feed", name, "--from", first, input=ok(tl("sky", c.graph, name, "--from", first, "--until", end))), "feed")
        need(until(lambda: c.saved() >= end), "not saved")
    observe(0, 1000); ok(c("stop"), "stop")
    done = c("operate", input=b"correct ant1 gain=0\n", timeout=20)
    observe(1000, 2500)
    weight = list(integrations(ok(c("read", "visibilities"), "read"), first_slice, 128, 8, 2).values())[-1][1][4, 1, 1][1]
    print(f"operate exited {done.returncode} and said {done.stdout + done.stderr!r}; the antenna to be flagged has a weight of {weight}")
    sys.exit(int(done.returncode == 0 and weight > 0))
