#!/usr/bin/env python3
"""docs/audits.md: output within a pin "that loses every copy is computed again from that checkpoint".
A guest is pinned and stopped, and its host trims on past the guest's end. One pinned round then rots on every disk.
It is called lost, though the pin has kept its checkpoint and its input. With --control the host trims no further."""
# Bug: 1440
import os
import sys

from support.lab import F, Lab, feed, flip, need, said, status, until


def feed_on(c):
    """Gives the host more rounds, and says where the guest's input now begins."""
    feed(c, os.urandom(500 * F), until(lambda: status(c, "sky"))["inputs"][0]["acked"], "--run", "sky")
    return until(lambda: status(c, "guest"))["inputs"][0]["first"]


options = ["--rate", "max", "--checkpoint-every", 500]
span = ["--run", "guest", "--from", 1100, "--to", 1800]
with Lab() as c:
    c.cluster(3)
    guest = c.root / "guest.toml"
    guest.write_text(c.graph.read_text().replace("seed = 1", "seed = 2"))
    need(c("submit", c.graph, "--name", "sky", "--retain", 6000, *options).returncode == 0, "submit")
    need(c("submit", guest, "--name", "guest", "--feeds-of", "sky", *options).returncode == 0, "submit the guest")
    feed(c, os.urandom(6000 * F), 0, "--run", "sky")
    need(until(lambda: c.saved() >= 6000), "not saved")
    need(c("pin", *span).returncode == 0, "pin")
    need(c("stop", "--run", "guest").returncode == 0, "stop")
    if "--control" not in sys.argv:
        need(until(lambda: feed_on(c) > 7000, 60), "not trimmed")
    saved = c("read", "out", *span).stdout
    need(len(saved) == 700 * F and c("audit", *span).returncode == 0, "the pin cannot be run again")

    rotted = 0
    for path in c.root.glob("m*/runs/*/logs/1-*.log"):
        if path.exists() and (at := path.read_bytes().find(saved[500 * F:501 * F])) >= 0:
            flip(path, at)
            rotted += 1
    need(rotted >= 2, "the round was not found")
    reads = []
    whole = until(lambda: reads.append(c("read", "out", *span, timeout=20)) or reads[-1].stdout == saved, 20)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} of 700 rounds: {said(reads[-1])}")
    sys.exit(0 if whole else 1)
