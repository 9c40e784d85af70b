#!/usr/bin/python3
"""A run is stopped in its second scan, which ends `ms --follow`, and is resumed. The same `ms` must then complete that
scan, and write the third. With --control the run is not stopped."""
# Bug: 1625
import sys

from support.lab import Lab, T, need, ok, said, tl, until

try:
    from casacore.tables import table
except ImportError:
    sys.exit(77)

with Lab() as c:
    def observe(first):
        ok(c("submit", c.graph, "--rounds", 2000, "--rate", "max"), "submit")
        for antenna in "ant0", "ant1":
            ok(c("feed", antenna, "--from", first, input=bytes(range(16)) * 16 * 1000), "feed")
        need(until(lambda: c.saved() >= first + 1000), "the output did not follow")

    def rows(name):
        return {path.name[len(name):]: table(str(path), ack=False).nrows() for path in c.root.glob(name + "*.ms")}

    (c.root / "scans").write_text("+0 one 170 -50\n+1 two 171 -50\n+3 three 172 -50\n")
    c.graph.write_bytes(ok(tl("correlator", "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128,
                              "--schedule", c.root / "scans"), "correlator"))
    c.cluster(3)
    observe(0)
    command = "--follow", "--to", c.root / "night-{scan}.ms"
    if "--control" not in sys.argv:
        ms = c.start("ms", [T, "ms", *c.at, *command])
        ok(c("stop"), "stop")
        ms.wait(60)
    observe(1000)
    again = c("ms", *command)
    ok(c("ms", "--follow", "--to", c.root / "whole-{scan}.ms"), "ms")
    print(f"exit {again.returncode}: {said(again)}\nrows {rows('night-')} of {rows('whole-')}")
    sys.exit(int(rows("night-") != rows("whole-")))
