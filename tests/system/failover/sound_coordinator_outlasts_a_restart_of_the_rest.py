#!/usr/bin/env python3
"""A sound machine is not taken for dead. Of three agents, the two that do not coordinate are off together for 2 s."""
# Bug: 1150
import os
import sys
import time

from support.lab import F, Lab, feed, need, until

with Lab() as c:
    def said():
        return {line for m in c.machines for line in (c.root / f"{m}.log").read_text().splitlines()}

    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit")
    feed(c, os.urandom(100 * F), 0)
    time.sleep(2)  # In its first second a coordinator always has a pulse.
    need(status := until(c.healthy, 60), "a clean status")
    sound = status["coordinator"]
    others = [m for m in c.machines if m != sound]
    for m in others:
        c.kill(m)
    time.sleep(2)
    before = said()
    for m in others:
        c.agent(m)
    need(until(lambda: any("came back" in line for line in said() - before), 60), "nobody came back")
    need(until(c.healthy, 60), "a clean status again")
    print(news := "\n".join(sorted(said() - before)))
    sys.exit(int(f"{sound} is set aside" in news))
