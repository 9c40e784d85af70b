#!/usr/bin/env python3
"""A run with --rate max and --retain is fed in bursts. After each it must have a checkpoint that lets it be
trimmed to its retention. With --control it has a rate."""
# Bug: 1721
import os
import sys
import time

from support.lab import F, Lab, feed, need, ok, until

with Lab() as c:
    c.cluster(3)
    ok(c("submit", c.graph, "--retain", 500, "--rate", 500 if "--control" in sys.argv else "max"), "submit")
    need(until(c.healthy, 60), "the run did not start")
    for first in range(0, 15000, 1500):
        time.sleep(3)  # Until its cuts lie close together.
        end = feed(c, os.urandom(1500 * F), first)
        need(until(lambda: c.saved() >= end), "not saved")
        if not until(lambda: (x := c.status()) and x["checkpoint"] >= end - 500, 8):
            sys.exit(f"after {end} rounds its checkpoint is at round {until(c.status)['checkpoint']}")
