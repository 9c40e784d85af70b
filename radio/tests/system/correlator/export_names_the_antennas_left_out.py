#!/usr/bin/python3
"""A guest follows two of a recording's three antennas. Its export must name the third, which is in no archive."""
# Bug: 2511
import sys

from support.lab import Lab, ok, tl

BAND = "--bandwidth", 64000, "--channels", 8

with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--inputs", 3, *BAND, "--record")))
    (c.root / "core.toml").write_bytes(ok(tl("correlator", "--inputs", 2, *BAND, "--integration", 128)))
    c.run("--name", "sky", "--rate", "max")
    for name in "ant0", "ant1", "ant2":
        ok(c("feed", name, input=bytes(range(16)) * 16 * 700), "feed")
    ok(c("submit", c.root / "core.toml", "--name", "core", "--feeds-of", "sky", "--to", 600), "submit")
    ok(c("read", "--run", "core", "visibilities", "--follow"), "read")
    done = c("export", "--run", "core", c.root / "archive")
    print(done.stderr.decode())
    named = [line for line in done.stderr.splitlines() if line.startswith(b"not in it: these feeds of run sky")]
    sys.exit(int(done.returncode != 0 or len(named) != 1 or not named[0].endswith(b": ant2")))
