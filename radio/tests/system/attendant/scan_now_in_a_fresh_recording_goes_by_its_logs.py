#!/usr/bin/python3
"""docs/correlator.md: `scan now` begins with the next integration.

A recording that was made five minutes ago is fed from files: the first field's, then `scan now`, then the second
field's. Nothing fails. The second must get its own name and centre. With --control it was made an hour ago."""
# Bug: 2062
import sys
import time

from support.lab import Lab, integrations, need, ok, tl, until

RATE, LENGTH, FIRST_SLICE, EACH = 500, 128, 224, 2000
start = time.gmtime(time.time() - (3600 if "--control" in sys.argv else 300))


def feed(first):
    for name in ("ant0", "ant1", "ant2"):
        ok(c("feed", name, "--from", first, input=bytes(range(16)) * 16 * EACH), "feed")


with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--start", time.strftime("%Y-%m-%dT%H:%M:%S", start), "--centre=200,-80",
                              "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", LENGTH,
                              "--control")))
    c.run("--rate", "max")
    feed(0)
    print(ok(c("operate", "--now", "logs", input=b"scan now new 210 -80\n"), "operate").decode().strip())
    feed(EACH)
    need(until(lambda: c.saved() >= 2 * EACH, 60), "the run did not go on")
    found = integrations(ok(c("read", "visibilities")), FIRST_SLICE, LENGTH, 8, 3)
    new = sum(field == "new" for field, _ in found.values())
    print(f"ordered at round {EACH}; {new} of {len(found)} integrations have the new field")
    sys.exit(int(new == 0))
