#!/usr/bin/env python3
"""A guest's pin of rounds to come holds only the input near them, whether or not the guest gets there."""
# Bug: 1212
from support.lab import status
from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--retain", 2000, "--checkpoint-every", 100)
    c.follow("core")
    c.follow("stopped")
    c.feed_to(1000, "core", "stopped")
    for guest in "core", "stopped":
        assert c.pin(guest, "transit", 4000, 4200).returncode == 0
    c.must("stop", "--run", "stopped")
    c.trim_past(5000, "core")
    assert not c.has_input(2000, 2001) and c.audits("core", "--from", 4000, "--to", 4200)

    c.must("stop", "--run", "sky")
    edge = status(c, "sky")["inputs"][0]["first"]
    assert c.pin("core", "edge", edge, edge + 10).returncode == 0 and "core-edge" in c.pins("sky")
