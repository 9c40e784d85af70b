#!/usr/bin/env python3
"""docs/limits.md: output whose machines are merely away is computed again, once they have had 3 s to come back.
The three machines that have an ended replay's output are switched off. Four others are up, and have its input, but
nothing is computed, and `read` waits. With --control the same graph ran as a guest."""
# Bug: 1445
import os
import sys

from support.lab import F, GRAPH, Lab, feed, need, power_off, said, status, until

with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, "--name", "sky", "--rate", "max", "--machines", 3).returncode == 0, "submit")
    feed(c, os.urandom(4000 * F), 0)
    need(until(lambda: c.saved() >= 4000) and c("stop").returncode == 0, "not saved")
    source = next(c.root.glob("m*/runs/*")).name
    for machine in ("m3", "m4", "m5", "m6"):
        c.agent(machine)
    need(until(lambda: (x := c.status()) and not x["problems"] and len(x["machines"]) == 7), "they did not join")
    c.graph.write_text(GRAPH.replace('stage = "mix"', 'stage = "mix"\nmachine = "m3"'))
    how = ["submit", c.graph, "--feeds-of", "sky"] if "--control" in sys.argv else ["replay", "--graph", c.graph]
    need(c(*how, "--name", "again", "--to", 4000).returncode == 0, how[0])
    need(until(lambda: (x := status(c, "again")) and x["state"] == "done" and not x["problems"]), "not done")
    saved = c("read", "out", "--run", "again").stdout
    need(len(saved) == 4000 * F, "read")

    holders = {path.parts[-5] for path in c.root.glob("m*/runs/*/logs/1-*.log") if source not in path.parts}
    power_off(c, holders)
    need(len(c("read", "--feed", "dish", "--run", "sky").stdout) == 4000 * F, "the input is away too")
    read = c("read", "out", "--run", "again", "--follow", timeout=30)
    print(f"without {sorted(holders)}: exit {read.returncode}, {len(read.stdout) // F} of 4000 rounds {said(read)}")
    print(until(lambda: status(c, "again"))["problems"])
    sys.exit(0 if read.stdout == saved else 1)
