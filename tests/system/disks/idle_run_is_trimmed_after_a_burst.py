#!/usr/bin/env python3
"""A run with --rate max and --retain is fed one burst, and then nothing. It must have a checkpoint that lets it be
trimmed to its retention. With --control it has a rate."""
# Bug: 1721
import os
import sys

from support.lab import F, Lab, feed, need, ok, until

with Lab() as c:
    c.cluster(3)
    ok(c("submit", c.graph, "--retain", 500, "--rate", 500 if "--control" in sys.argv else "max"), "submit")
    need(until(c.healthy, 60), "the run did not start")
    feed(c, os.urandom(1500 * F), 0)
    need(until(lambda: c.saved() >= 1500), "not saved")
    may_trim = until(lambda: (x := c.status()) and x["checkpoint"] >= 1000, 8)
    print("its checkpoint is at round", until(c.status)["checkpoint"])
    sys.exit(int(not may_trim))
