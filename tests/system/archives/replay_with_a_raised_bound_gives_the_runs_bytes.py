#!/usr/bin/env python3
"""docs/promises.md: "The output for a round is the same in every run", whatever "the rate, the pacing or the bounds".
A span is replayed through the run's own graph, with one bound raised. The stages start new, and not from the run's
checkpoint, so every round has other bytes. With --control the rate is raised instead."""
# Bug: 1443
import os
import sys

from support.lab import F, GRAPH, Lab, feed, need, said, until

span = ["--from", 3000, "--to", 4000]
change = ("rate = 2000", "rate = 4000") if "--control" in sys.argv else ('to = "sum"', 'to = "sum"\nbound = 512')
with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, "--rate", "max", "--checkpoint-every", 500).returncode == 0, "submit")
    feed(c, os.urandom(5000 * F), 0)
    need(until(lambda: c.saved() >= 5000), "not saved")
    c.graph.write_text(GRAPH.replace(*change))
    replay = c("replay", "--run", "g", "--name", "again", "--graph", c.graph, *span)
    need(replay.returncode == 0, said(replay))
    first, again = (c("read", "out", "--run", run, *span).stdout for run in ("g", "again"))
    need(len(first) == len(again) == 1000 * F, "read")
    differing = sum(first[at:at + F] != again[at:at + F] for at in range(0, len(first), F))
    print(f"{said(replay).splitlines()[-1]}\n{differing} of 1000 rounds differ from the run's")
    sys.exit(1 if differing else 0)
