#!/usr/bin/env python3
"""A pin of the host also keeps the input since the guest's checkpoint before it."""
# Bug: 1321
from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--retain", 2000, "--checkpoint-every", 100)
    c.follow("core")
    c.feed_to(2000, "core")
    assert c.pin("sky", "burst", 1000, 1500).returncode == 0
    c.trim_past(2000, "core")
    assert c.audits("core", "--from", 1000, "--to", 1500) and not c.has_input(800, 801)
