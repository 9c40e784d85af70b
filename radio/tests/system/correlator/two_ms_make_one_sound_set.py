#!/usr/bin/python3
"""Two `ms` are given one --to, and get their first integration together. One must write the set, and the other be
refused."""
# Bug: 1974
import sys
import time

from casacore.tables import table

from support.lab import Lab, T, design, ok, sp, tl

with Lab() as c:
    first = design(c.graph, "--inputs", 2, "--channels", 8, "--integration", 8, "--simulate")
    output = ok(tl("reference", c.graph, "--output", "visibilities", "--rounds", first + 3 * 8), "reference")
    writers = [c.start(name, [T, "ms", c.graph, "--to", c.root / "night.ms", "--plain-weights"], stdin=sp.PIPE)
               for name in "ab"]
    time.sleep(1)
    for writer in writers:
        writer.stdin.write(output)
        writer.stdin.close()
    codes = sorted(writer.wait(60) for writer in writers)
    print("they exit", codes)
    sys.exit(int(codes != [0, 2] or table(str(c.root / "night.ms"), ack=False).getcol("DATA").shape[0] != 9))
