#!/usr/bin/env python3
"""Each pin keeps its input until it is let go, though the names of three meet on the host."""
# Bug: 1204
from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--retain", 4000, "--checkpoint-every", 100)
    c.follow("core")
    c.follow("core-wide")
    c.feed_to(4000, "core", "core-wide")
    PINS = [("sky", "core-wide-burst", 1000), ("core-wide", "burst", 2000), ("core", "wide-burst", 3000)]
    for run, name, first in PINS:
        assert c.pin(run, name, first, first + 100).returncode == 0
    c.must("stop", "--run", "core-wide")
    c.trim_past(4000, "core")
    assert all(c.has_input(first, first + 100) for _, _, first in PINS)
    assert c.audits("core", "--from", 3000, "--to", 3100)
    while PINS:
        run, name, first = PINS.pop()
        c.must("unpin", "--run", run, name)
        assert len(c.pins("sky")) == len(PINS) and not c.has_input(first, first + 100)
        assert all(c.has_input(first, first + 100) for _, _, first in PINS)
