#!/usr/bin/python3
"""docs/correlator.md: an earlier partial set stays only if it had rounds which are gone. `ms --follow` is ended twice
within one scan, and nothing is trimmed. With --control it is ended once."""
# Bug: 1634
import sys

from support.lab import Lab, T, design, need, ok, until

with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--simulate")
    c.cluster(3)
    ok(c("submit", c.graph), "submit")
    command = "--follow", "--to", c.root / "night-{scan}.ms"
    for turn in range(1, 2 if "--control" in sys.argv else 3):
        ms, before = c.start("ms", [T, "ms", *c.at, *command]), c.saved()
        need(until(lambda: len(list(c.root.glob("night-*"))) == turn), "ms began no set")
        need(until(lambda: c.saved() > before + 1500), "the run stands")
        ms.terminate()
        ms.wait(60)
    ok(c("stop"), "stop")
    ok(c("ms", *command), "ms")
    left = sorted(path.name for path in c.root.glob("night-*"))
    print(left)
    sys.exit(int(left != ["night-1.ms"]))
