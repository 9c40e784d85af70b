#!/usr/bin/env python3
"""Promise (P13, S8; docs/deploy.md): every command ends. A drain needs two other machines, and an agent with `--coordinate-only` does not count "towards the machines
that a round is saved on".

Two machines and one such agent. `drain m1` should be refused, with "add one first", as it is without that agent (`plain`). Instead it is accepted and waits for ever,
and m1 stays marked as drained.

set_standing (coordinator/runs/maintenance.cpp) counts the others without looking at their cores."""
# Bug: 745
# Cases: plain
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(2); agents = 2
    if "plain" not in sys.argv: c.agent("boss", post=["--coordinate-only"]); agents = 3
    need(c("submit", c.graph, "--machines", agents).returncode == 0, "submit"); feed(c, os.urandom(500 * F), 0)
    need(until(c.healthy, 60), "not healthy")
    r = c("drain", "m1", timeout=30); print("drain:", r.returncode, said(r))
    sys.exit(int(r.returncode != 2))
