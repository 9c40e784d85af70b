#!/usr/bin/env python3
"""A sound machine is not taken for dead. Of three agents, the two that do not coordinate are off together for 2 s."""
# Bug: 1150
# Open: by timing
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit"); feed(c, os.urandom(100 * F), 0)
    time.sleep(2)  # In its first second a coordinator always has a pulse.
    x = until(c.healthy, 60); need(x, "a clean status"); sound = x["coordinator"]; others = [m for m in c.machines if m != sound]
    def said(): return [line for m in c.machines for line in (c.root / f"{m}.log").read_text().splitlines()]
    for m in others: c.kill(m)
    time.sleep(2); before = set(said())
    for m in others: c.agent(m)
    need(until(lambda: any("came back" in line for line in set(said()) - before), 60), "nobody came back"); need(until(c.healthy, 60), "a clean status again")
    news = sorted(set(said()) - before); print(*news, sep="\n"); sys.exit(int(any(f"{sound} is set aside" in line for line in news)))
