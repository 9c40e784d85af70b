#!/usr/bin/env python3
"""Promise 2 holds for a guest: "If every copy is gone, the rounds are computed again from the logged input."
A recording has --retain, and has trimmed its start. A round of its live guest, well within the retention, rots on every
disk, and is called lost, though an audit has just computed it. With `pinned`, the round lies within a pin of the
recording instead. With --control nothing is trimmed."""
# Bug: 1642
# Cases: pinned
import sys
import time

from support.lab import flip, need, said, status, until
from support.lab.guests import FRAME, GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--rate", "max", "--checkpoint-every", 100, "--retain", 6000, "--machines", 3)
    c.follow("guest")
    for end in range(4000, 6000, 300):  # Slowly, so that the guest has let its early checkpoints go.
        c.feed_to(end, "guest")
        time.sleep(1)
    if "pinned" in sys.argv:
        need(c.pin("sky", "burst", 1000, 1500).returncode == 0, "pin")
    if "--control" not in sys.argv:
        c.feed_to(8200, "guest")
        need(until(lambda: (x := status(c, "sky")) and x["inputs"][0]["first"] > 1700, 60), "nothing is trimmed")
    first = 1200 if "pinned" in sys.argv else 3000
    span = ["--from", first, "--to", first + 100]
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
