#!/usr/bin/env python3
"""docs/audits.md: while a replay's input is there, "output that loses every copy is computed again".
A span is pinned in the run that it repeats, which then trims past the pin. A round of the replay within that span rots
on every disk, and is called lost, though an audit has just computed it. With --control nothing is trimmed."""
# Bug: 1502
import os
import sys

from support.lab import F, Lab, feed, flip, need, said, status, until

options = ["--name", "sky", "--rate", "max", "--checkpoint-every", 500, "--retain", 6000]
span = ["--run", "again", "--from", 2100, "--to", 2800]
with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, *options).returncode == 0, "submit")
    feed(c, os.urandom(5900 * F), 0)
    need(until(lambda: c.saved() >= 5900), "not saved")
    source = next(c.root.glob("m*/runs/*")).name
    need(c("pin", "--from", 2000, "--to", 3000).returncode == 0, "pin")
    need(c("replay", "--name", "again").returncode == 0, "replay")
    if "--control" not in sys.argv:
        feed(c, os.urandom(4500 * F), 5900)
        need(until(lambda: (x := status(c, "sky")) and x["inputs"][0]["first"] > 3600), "not trimmed")
    need(until(lambda: (x := status(c, "again")) and not x["problems"]), "it lacks a copy")
    saved = c("read", "out", *span).stdout
    audit = c("audit", *span)
    need(len(saved) == 700 * F and audit.returncode == 0, ("those rounds cannot be run again", said(audit)))

    for round in 500, 50, 250:  # A first loss is sometimes mended.
        rotted = 0
        for path in c.root.glob("m*/runs/*/logs/1-*.log"):
            if source not in path.parts and (at := path.read_bytes().find(saved[round * F:][:F])) >= 0:
                flip(path, at)
                rotted += 1
        need(rotted >= 2, "the round was not found")
        reads = []
        whole = until(lambda: reads.append(c("read", "out", *span, timeout=20)) or reads[-1].stdout == saved, 20)
        print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} of 700 rounds: {said(reads[-1])}")
        if not whole:
            sys.exit(1)
