#!/usr/bin/env python3
"""SECURITY.md: an agent with --no-encrypt is refused by every agent without it. B12: a restart costs only time.

Two such agents are started by mistake while the three machines of a cluster that encrypts are off. Those then return.

Right: it goes on. Seen: the two coordinate, and lock the three out. With --control they encrypt."""
# Bug: 2017
# Open: always
import sys
import time

from support.lab import F, Lab, feed, ok, power_off, said, until

with Lab() as c:
    def has_said(name, words):
        return words in (c.root / f"{name}.log").read_text()

    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    feed(c, bytes(100 * F), 0)
    power_off(c, c.machines)
    for name in "p", "q":
        c.agent(name, post=[] if "--control" in sys.argv else ["--no-encrypt"])
    until(lambda: any(has_said(name, "now coordinates the") for name in "pq"), 30)
    time.sleep(5)  # Until the others count as down.
    for name in c.machines:
        c.start(name)
    if not until(lambda: c("feed", "dish", "--from", 100, input=bytes(100 * F), timeout=10).returncode == 0, 20):
        sys.exit(f"nothing is acknowledged; status: {said(c('status', timeout=15))}")
