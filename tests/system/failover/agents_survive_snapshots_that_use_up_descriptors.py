#!/usr/bin/env python3
"""docs/limits.md: "A machine that runs short of memory, processes or descriptors is waited for", and status names it.

A chain of 300 nodes, each with 80 KiB of state, runs on three agents under `ulimit -n 1024`. By the reckoning of
`tidelock run` that graph needs 663 descriptors. There is no fault.

Right: no agent ends by itself, and the run goes on. With --control each state has 4 KiB."""
# Bug: 1401
import sys

from support.lab import Lab, need, until

NODES = 300
PAGES = 1 if "--control" in sys.argv else 20
MACHINES = ["m0", "m1", "m2"]

with Lab() as c:
    lines = ['name = "g"', "rate = 100", "defaults = { frame = 16, delay = 4, bound = 16 }"]
    lines += [f'[[node]]\nname = "n{i}"\nstage = "mix"\nparams = {{ seed = 1, pages = {PAGES} }}' for i in range(NODES)]
    lines += [f'[[link]]\nfrom = "n{i}"\nto = "n{i + 1}"' for i in range(NODES - 1)]
    c.graph.write_text("\n".join([*lines, f'[[output]]\nname = "out"\nfrom = "n{NODES - 1}"\n']))
    c.cluster(0)
    for machine in MACHINES:
        c.agent(machine, pre=["prlimit", "--nofile=1024:1024"])
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")

    def ended():
        return [machine for machine in MACHINES if c.procs[machine].poll() is not None]

    until(lambda: until(ended, 2) or c.saved() >= 3000, 90)
    for machine in ended():
        print(machine, "exits", c.procs[machine].returncode, (c.root / f"{machine}.log").read_text().splitlines()[-1])
    sys.exit(int(bool(ended()) or c.saved() < 3000))
