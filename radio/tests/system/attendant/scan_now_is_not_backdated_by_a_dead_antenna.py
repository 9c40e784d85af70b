#!/usr/bin/python3
"""docs/correlator.md: `scan now` begins with the next integration, and a dead antenna needs nobody.

One antenna of three dies. Five seconds later the operator gives `scan now`. What the others had logged before that was
sampled on the old field, and must not be given to the new one. In `most` two die, and are then given as missing.
With --control no antenna dies."""
# Bug: 1628
# Cases: most
import sys
import threading
import time

from support.lab import Lab, T, design, feed_status, integrations, need, ok, sp, until

RATE, LENGTH = 500, 128
FRAME = bytes(range(16)) * 16
alive = {"ant0", "ant1", "ant2"}
DEAD = {"ant1", "ant2"} if "most" in sys.argv else {"ant2"}


def sample(feeds):
    while alive:
        for name in list(alive):
            feeds[name].stdin.write(FRAME * 10)
        time.sleep(10 / RATE)


with Lab() as c:
    first = design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", LENGTH,
                   "--flag-silent", 8)
    c.run()
    feeds = {name: c.start(name, [T, "feed", *c.at, name], stdin=sp.PIPE, bufsize=0) for name in alive}
    threading.Thread(target=sample, args=[feeds], daemon=True).start()
    need(until(lambda: c.saved() > 2 * RATE), "the run did not get going")
    if "--control" not in sys.argv:
        alive -= DEAD
    time.sleep(5)
    logged = min(feed_status(c, name)["acked"] for name in alive)
    print(f"the array has logged {logged} rounds;", ok(c("operate", input=b"scan now new 210 -40\n")).decode().strip())
    if "most" in sys.argv:
        (c.root / "orders").write_text("missing ant1\nmissing ant2\n")
        c.start("operate", [T, "operate", *c.at, "--orders", c.root / "orders"])
    need(until(lambda: c.saved() > logged + 4 * RATE, 60), "the antenna was not flagged")
    alive.clear()
    found = integrations(ok(c("read", "visibilities")), first, LENGTH, 8, 3)
    product = 4, 0, 2 - len(DEAD)
    early = [n for n, (field, sums) in found.items() if field == "new" and n * LENGTH < logged and sums[product][1] > 0]
    print(len(early), "integrations from before the order have the new field, and a weight")
    sys.exit(int(bool(early)))
