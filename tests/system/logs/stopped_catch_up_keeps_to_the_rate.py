#!/usr/bin/env python3
"""D8: a run never gets ahead of its rate.

Its input has been sent far in advance. It loses all its nodes and two of its output's machines, and is stopped."""
# Bug: 1151
import os
import sys
import time

from support.lab import F, Lab, feed, need, power_off, until

RATE = 20
with Lab() as c:
    def is_catching_up():
        return any("catching up" in problem for problem in until(c.status, 60)["problems"])

    c.cluster(6)
    began = time.time()
    need(c("submit", c.graph, "--machines", 6, "--rate", RATE).returncode == 0, "submit")
    feed(c, os.urandom(300 * RATE * F), 0)
    need(status := until(lambda: c.saved() > 0 and c.healthy(), 60), "a clean status")
    lost = {node["machine"] for node in status["nodes"]}
    lost |= set(status["outputs"][0]["machines"][:2])
    power_off(c, sorted(lost))
    need(until(is_catching_up, 60), "the output knew its end")
    need(c("stop").returncode == 0, "stop")
    until(lambda: not is_catching_up(), 20)
    saved, due = c.saved(), RATE * (time.time() - began) + 1
    print(f"{saved} rounds are saved, and {due:.0f} are due")
    sys.exit(int(saved > due))
