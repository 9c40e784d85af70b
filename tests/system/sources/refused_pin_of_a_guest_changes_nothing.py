#!/usr/bin/env python3
"""A guest's pin whose input has been let go keeps its outputs, also when it is given again and refused."""
# Bug: 1205
from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--retain", 2000, "--checkpoint-every", 100)
    c.follow("core", "--retain", 2000)
    c.feed_to(2000, "core")
    READ = ["read", "--run", "core", "out", "--from", 1000, "--to", 1500]
    saved = c.must(*READ)
    for _ in range(2):  # While the input is there, the same command holds it again.
        assert c.pin("core", "burst", 1000, 1500).returncode == 0 and c.pins("sky") == ["core-burst"]
        c.must("unpin", "--run", "sky", "core-burst")
    c.trim_past(2000, "core")
    c.trim_past(2000, "core", run="core", logs="outputs")
    assert c.pins("sky") == [] and not c.has_input(1000, 1500)
    refused = c.pin("core", "burst", 1000, 1500)
    assert refused.returncode == 2 and b"trimmed" in refused.stderr
    assert c.pins("core") == ["burst"] and c.must(*READ) == saved
