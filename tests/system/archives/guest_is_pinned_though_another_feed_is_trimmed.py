#!/usr/bin/env python3
"""docs/guests.md: `audit`, `replay` and `pin` work for a guest "as for any run, while the host has the input".
A recording has two feeds, of which one is further behind than the retention. A guest follows only that one, and none
of it is trimmed. Its pin is refused, since the other feed is. With --control the other is not ahead."""
# Bug: 1446
import os
import sys

from support.lab import F, GRAPH, Lab, feed, need, said, status, until


def feed_the_other(c):
    """Gives it more rounds, and says where its log began."""
    other = until(lambda: status(c, "sky"))["inputs"][1]
    c("feed", "other", "--run", "sky", "--from", other["acked"], input=bytes(500 * F))
    return other["first"]


span = ["--from", 1100, "--to", 1800]
with Lab() as c:
    c.cluster(3)
    sky = c.root / "sky.toml"
    sky.write_text(GRAPH[:GRAPH.index('name = "sum"')] + 'name = "other"\nstage = "input"\n')
    need(c("submit", sky, "--name", "sky", "--rate", "max", "--retain", 3000).returncode == 0, "submit")
    need(c("submit", c.graph, "--name", "guest", "--feeds-of", "sky").returncode == 0, "submit the guest")
    feed(c, os.urandom(2500 * F), 0, "--run", "sky")
    need(until(lambda: c.saved() >= 2500), "not saved")
    if "--control" not in sys.argv:
        need(until(lambda: feed_the_other(c) > 3000, 60), "not trimmed")
    need(c("audit", "--run", "guest", *span).returncode == 0, "the host lacks the input")
    pin = c("pin", "--run", "guest", *span)
    replay = c("replay", "--run", "sky", "--graph", c.graph, "--name", "again", *span)
    print(f"pin: exit {pin.returncode}: {said(pin)}\nreplay of that feed: exit {replay.returncode}: {said(replay)}")
    sys.exit(0 if pin.returncode == replay.returncode == 0 else 1)
