#!/usr/bin/python3
"""Nothing that a second copy of a command prints could be kept, so a standby for it is refused by name."""
# Bug: 364
from support.lab import Lab, said, write_graph

with Lab() as c:
    c.cluster(3)
    write_graph(c, "cat /dev/urandom # {from}", standby=True, rate=500)
    done = c("submit", c.graph, "--machines", 3)
    assert done.returncode == 2 and "feed dish has a standby, and only a receiver can" in said(done), said(done)
