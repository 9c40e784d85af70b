#!/usr/bin/python3
"""docs/guests.md: of one correlator --to a time and another --from it, each integration is in exactly one. Here that
time is nearer to round 0 than the filters need to settle. With --control it is later."""
# Bug: 1633
import sys

from support.lab import START, Lab, design, integrations, ok

LENGTH = 64
TIME = START + (".9" if "--control" in sys.argv else ".1")

with Lab() as c:
    first = design(c.graph, "--inputs", 2, "--bandwidth", 256000, "--channels", 16, "--integration", LENGTH,
                   "--flag-kurtosis", 4, "--spare-delay", 19456)
    c.run("--name", "sky", "--rate", "max")
    for antenna in "ant0", "ant1":
        ok(c("feed", antenna, input=bytes(range(16)) * 32 * 2000), "feed")
    found = []
    for name, *span in ("early", "--to", TIME), ("late", "--from", TIME, "--to", 1500):
        ok(c("submit", c.graph, "--name", name, "--feeds-of", "sky", *span), "submit")
        output = ok(c("read", "--run", name, "visibilities", "--follow"), "read")
        found.append({n for n, (field, _) in integrations(output, first, LENGTH, 16, 2).items() if field})
    print("in both:", found[0] & found[1])
    sys.exit(int(bool(found[0] & found[1])))
