#!/usr/bin/python3
"""A beam is named for a northern pulsar. Its file must have that name, and the run must audit."""
# Bug: 1972
import sys

from support.lab import Lab, ok, tl

NAME = "B0329+54"

with Lab() as c:
    done = tl("correlator", "--inputs", 2, "--channels", 16, "--integration", 64, "--simulate",
              "--centre=53,54", "--beam", NAME + ":03:32:59.4,+54:34:43")
    if done.returncode != 0:
        sys.exit(1)
    c.graph.write_bytes(done.stdout)
    c.cluster(2)
    ok(c("submit", c.graph, "--rate", "max", "--rounds", 500), "submit")
    file = ok(c("beam", NAME, "--follow", "--to", 100), "beam")
    ok(c("read", NAME, "--follow"), "read")
    ok(c("audit"), "audit")
    sys.exit(int(NAME.encode() not in file[:file.index(b"HEADER_END")]))
