#!/usr/bin/env python3
"""docs/audits.md: while the run that a replay repeats is there, "output that loses every copy is computed again".
That run trims the replay's first rounds. A late round of the replay, whose input and checkpoint are left, then rots
on every disk, and is called lost. With --control nothing is trimmed."""
# Bug: 1441
import os
import sys

from support.lab import F, Lab, feed, flip, need, said, status, until

options = ["--name", "sky", "--rate", "max", "--checkpoint-every", 500, "--retain", 6000]
span = ["--run", "again", "--from", 5100, "--to", 5800]
with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, *options).returncode == 0, "submit")
    feed(c, os.urandom(5900 * F), 0)
    need(until(lambda: c.saved() >= 5900), "not saved")
    source = next(c.root.glob("m*/runs/*")).name
    need(c("replay", "--name", "again").returncode == 0, "replay")
    if "--control" not in sys.argv:
        feed(c, os.urandom(1000 * F), 5900)
        need(until(lambda: (x := status(c, "sky")) and x["inputs"][0]["first"] > 0), "not trimmed")
    saved = c("read", "out", *span).stdout
    audit = c("audit", *span)
    need(len(saved) == 700 * F and audit.returncode == 0, ("those rounds cannot be run again", said(audit)))

    rotted = 0
    for path in c.root.glob("m*/runs/*/logs/1-*.log"):
        if source not in path.parts and (at := path.read_bytes().find(saved[500 * F:501 * F])) >= 0:
            flip(path, at)
            rotted += 1
    need(rotted >= 2, "the round was not found")
    reads = []
    whole = until(lambda: reads.append(c("read", "out", *span, timeout=20)) or reads[-1].stdout == saved, 20)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} of 700 rounds: {said(reads[-1])}")
    sys.exit(0 if whole else 1)
