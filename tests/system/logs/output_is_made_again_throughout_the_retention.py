#!/usr/bin/env python3
"""Promise 2: "If every copy is gone, the rounds are computed again from the logged input."
A round in the oldest third of a run's retention rots on every disk, and is called lost, though an audit has just
computed it. With `added`, the run gets --retain only when it has long been under way, and a later round is lost too.
With --control nothing is trimmed."""
# Bug: 1644
# Cases: added
import os
import sys
import time

from support.lab import F, Lab, feed, flip, need, said, until

ADDED, CONTROL = "added" in sys.argv, "--control" in sys.argv
span = ["--from", 8100, "--to", 8200] if ADDED else ["--from", 4600, "--to", 4700]
retain = ["--retain", 80000 if CONTROL else 8000]
with Lab() as c:
    c.cluster(3)
    submit = ["submit", c.graph, "--rate", "max", "--checkpoint-every", 500, "--machines", 3]
    need(c(*submit, *([] if ADDED else retain)).returncode == 0, "submit")
    for first in range(0, 12000, 1000):
        feed(c, os.urandom(1000 * F), first)
        need(until(lambda: c.saved() >= first + 1000), "not saved")
        time.sleep(.5)
    need(not ADDED or c(*submit, *retain).returncode == 0, "resume")
    need(until(lambda: (x := c.healthy()) and (CONTROL or x["inputs"][0]["first"] > 3100), 60), "not trimmed")

    saved = c("read", "out", *span).stdout
    audit = c("audit", *span)
    need(len(saved) == 100 * F and audit.returncode == 0, ("those rounds cannot be run again", said(audit)))
    places = [(path, at) for path in c.root.glob("m*/runs/*/logs/1-*.log")
              if (at := path.read_bytes().find(saved[:F])) >= 0]
    need(len(places) >= 2, "the round was not found")
    for place in places:
        flip(*place)
    reads = []
    whole = until(lambda: reads.append(c("read", "out", *span, timeout=20)) or reads[-1].stdout == saved, 20)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} of 100 rounds: {said(reads[-1])}")
    sys.exit(int(not whole))
