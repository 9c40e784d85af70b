#!/usr/bin/env python3
"""docs/runs.md: an interrupted command may still be carried out, "but never so as to undo an order that you give
afterwards".

`unpin` of the host's half of a guest's pin is held up in the network, and the operator interrupts it. To be sure, he
gives the guest's `pin` again, which exits 0. Then the first order arrives.

Right: the pinned input stays. Seen: it is trimmed. With --control the first order never arrives."""
# Bug: 1645
import sys

from support.lab import need, until
from support.lab.guests import GuestLab
from support.lab.held_order import cluster_behind_proxies, give_and_interrupt, release

with GuestLab() as c:
    cluster_behind_proxies(c)
    c.record("--rate", "max", "--checkpoint-every", 100, "--retain", 3000, "--machines", 3)
    c.follow("guest")
    c.feed_to(2500, "guest")
    need(c.pin("guest", "burst", 1000, 1500).returncode == 0, "pin")
    give_and_interrupt(c, "unpin", "--run", "sky", "guest-burst")
    need(c.pin("guest", "burst", 1000, 1500).returncode == 0, "the second order")
    if "--control" not in sys.argv:
        release.set()
    until(lambda: not c.pins("sky"), 5)
    c.trim_past(2000, "guest")
    kept = c.has_input(1000, 1500)
    print("the guest's pins:", c.pins("guest"), "the host's:", c.pins("sky"), "the input is there:", kept)
    sys.exit(int(not kept))
