#!/usr/bin/env python3
"""docs/audits.md: a re-run "does not give way to a run whose feed has been silent for 2 s". Beside a run with --pacing barrier that only waits
for input, and whose delays add up to more than 150 ms, every audit and replay on the cluster crawls at the floor of 20 s for each checkpoint.
An audit of under 2 s takes 40."""
# Bug: 240
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace("[defaults]\n", "[defaults]\ndelay = 400\nbound = 800\n")); c.cluster(3); took = {}
    for pacing in ("elastic", "barrier"):
        need(c("submit", c.graph, "--name", pacing, "--pacing", pacing).returncode == 0, "submit")
        c("feed", "dish", input=os.urandom(6000 * F)); need(until(lambda: c.saved() >= 6000, 60), "not saved"); time.sleep(3)
        began = time.time(); r = c("audit", "--from", 2500, "--to", 6000); took[pacing] = time.time() - began
        print(f"beside a silent run with --pacing {pacing}: exit {r.returncode} after {took[pacing]:.1f} s"); c("stop")
    sys.exit(int(took["barrier"] > max(25, 3 * took["elastic"])))
