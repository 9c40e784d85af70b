#!/usr/bin/env python3
"""docs/promises.md: the graph runs, with no operator, while machines that take work are up and reach each other.

Five workers all reach each other, and etcd. An agent with --coordinate-only loses its way to three of them.

Right: a worker coordinates, and the run goes on. Seen: the three are taken for dead, and the feed takes nothing until
the network heals. With --control that agent loses its way to all five."""
# Bug: 1903
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, until

WORKERS = 5
RATE = 100
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.cluster(0)
    for i in range(1 + WORKERS):
        in_its_group = ["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"]
        agent_at(c, f"m{i}", f"127.0.0.{10 + i}", *["--coordinate-only"] * (i == 0), pre=in_its_group)
    need(c("submit", c.graph, "--machines", WORKERS, "--rate", RATE, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 3 * RATE and (x := c.healthy()) and x["coordinator"] == "m0", 60), "no start")

    pairs = [(0, 1 + i) for i in range(WORKERS if "--control" in sys.argv else 3)]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} drop")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(15)
    before = until(c.saved)
    need(before, "no status")
    goes_on = until(lambda: time.sleep(.5) or c.saved() > before + 3 * RATE, 30)
    seen = until(c.status)
    print(f"{seen['coordinator']} coordinates; saved {before}, then {seen['outputs'][0]['saved']}; {seen['problems']}")
    sys.exit(int(not goes_on))
