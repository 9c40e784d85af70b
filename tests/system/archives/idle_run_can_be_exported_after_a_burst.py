#!/usr/bin/env python3
"""What a run retains can be exported.

A run with --rate max and --retain is fed bursts that are longer than its retention, and falls idle after each.

Right: `export` exits 0 each time. Seen: it finds no checkpoint in what is left. With --control the run has a rate."""
# Bug: 2010
import os
import sys
import time

from support.lab import F, GRAPH, Lab, feed, need, ok, said, until

with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", "frame = 16"))
    c.cluster(3)
    ok(c("submit", c.graph, "--retain", 500, "--rate", 250 if "--control" in sys.argv else "max"), "submit")
    need(until(c.healthy, 60), "the run did not start")
    for burst in range(6):
        end = feed(c, os.urandom(1500 * 16), 1500 * burst)
        need(until(lambda: c.saved() >= end), "not saved")
        time.sleep(7)  # For a checkpoint, and the trimming after it.
        done = c("export", c.root / f"archive{burst}")
        if done.returncode != 0:
            sys.exit(f"after {end} rounds: {said(done)}")
