#!/usr/bin/env python3
"""Guests and replays that begin after round 0 save the same bytes whatever their bounds."""
# Bug: 1230
import os

from support.lab import tl
from support.lab.guests import GuestLab, two_paths

with GuestLab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.cluster(3)
    c.record()
    c.feed_to(3000)
    SPAN = ["--from", 2000, "--to", 3000]
    c.follow("whole", "--to", 3000)
    whole = c.must("read", "--run", "whole", "out", "--follow", *SPAN)
    late = set()
    for bound in 40, 512:
        graph = c.file("other", two_paths(bound))
        c.follow(f"guest{bound}", *SPAN, bound=bound)
        c.must("replay", "--run", "sky", "--name", f"new{bound}", "--graph", graph, *SPAN)
        for run in f"guest{bound}", f"new{bound}":
            late.add(c.must("read", "--run", run, "out", "--follow", *SPAN))
            assert c.audits(run)
    assert len(late) == 1
    c.must("export", c.root / "archive", "--run", "guest40")
    assert tl("audit", c.root / "archive").stdout == b"identical\n"

    # A graph that differs from the run's only in its bounds goes on from the run's checkpoint.
    c.must("replay", "--run", "whole", "--name", "again", "--graph", graph, *SPAN)
    assert c.must("read", "--run", "again", "out", *SPAN) == whole
