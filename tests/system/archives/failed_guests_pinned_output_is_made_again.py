#!/usr/bin/env python3
"""docs/audits.md: output within a pin "that loses every copy is computed again from that checkpoint".
A guest with a pin falls out of its host's retention, and so fails. A pinned round then rots on every disk, and is
called lost, though an audit has just computed it. With --control the guest is left stopped, and does not fail."""
# Bug: 1643
import sys

from support.lab import flip, need, said, status, until
from support.lab.guests import FRAME, GuestLab

span = ["--from", 1200, "--to", 1300]
with GuestLab() as c:
    c.cluster(3)
    c.record("--rate", "max", "--checkpoint-every", 100, "--retain", 3000, "--machines", 3)
    c.follow("guest")
    c.feed_to(2500, "guest")
    need(c.pin("guest", "burst", 1000, 1500).returncode == 0, "pin")
    c.must("stop", "--run", "guest")
    c.trim_past(3500)
    if "--control" not in sys.argv:
        c("submit", c.root / "guest.toml", "--feeds-of", "sky")
        need(until(lambda: (x := status(c, "guest")) and "fallen out" in x["failure"]), "it has not failed")
    need(until(lambda: (x := status(c, "guest")) and not x["problems"], 60), "it lacks a copy")

    saved = c.must("read", "out", "--run", "guest", *span)
    need(len(saved) == 100 * FRAME and c.audits("guest", *span), "those rounds cannot be run again")
    places = [(path, at) for path in c.root.glob("m*/runs/*/logs/1-*.log")
              if (at := path.read_bytes().find(saved[:FRAME])) >= 0]
    need(len(places) >= 2, "the round was not found")
    for place in places:
        flip(*place)
    reads = []
    whole = until(lambda: reads.append(c("read", "out", "--run", "guest", *span)) or reads[-1].stdout == saved, 20)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // FRAME} of 100 rounds: {said(reads[-1])}")
    sys.exit(int(not whole))
