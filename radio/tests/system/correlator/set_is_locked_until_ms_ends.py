#!/usr/bin/python3
"""docs/correlator.md: one set for the whole night is locked until `ms` ends.

While `ms --follow` waits for more, another program adds the columns for imaging to its set, as a calibration does. That
should wait. In the end the set must have the whole night. With --control the program starts once `ms` has ended."""
# Bug: 1620
import os
import sys
import time

from support.lab import Lab, T, design, need, ok, until

try:
    from casacore.tables import table
except ImportError:
    sys.exit(77)

CALIBRATE = "import sys, casacore.tables as t; print('ready', flush=True); t.addImagingColumns(sys.argv[1])"

with Lab() as c:
    def observe(first):
        for antenna in "ant0", "ant1":
            ok(c("feed", antenna, "--from", first, input=bytes(byte % 16 for byte in os.urandom(256 * 500))), "feed")

    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128)
    c.cluster(3)
    ok(c("submit", c.graph, "--rounds", 1000, "--rate", "max"), "submit")
    night, whole = c.root / "night.ms", c.root / "whole.ms"
    ms = c.start("ms", [T, "ms", *c.at, "--follow", "--to", night])
    observe(0)
    need(until(night.exists), "ms began no set")
    time.sleep(3)
    if "--control" in sys.argv:
        observe(500)
        ms.wait(60)
    other = c.start("other", [sys.executable, "-c", CALIBRATE, night])
    need(until(lambda: "ready" in (c.root / "other.log").read_text()), "the other program did not start")
    if "--control" not in sys.argv:
        time.sleep(3)
        observe(500)
    print("ms exits", ms.wait(60), "and the other program", other.wait(60))
    ok(c("ms", "--to", whole), "ms")
    try:
        got, wanted = (table(str(path), ack=False).getcol("DATA").tobytes() for path in (night, whole))
    except RuntimeError as error:
        sys.exit(f"the set cannot be opened: {error}")
    sys.exit(int(got != wanted))
