#!/usr/bin/python3
"""Two sources print recordings through `tidelock vdif`, and their disk stands still for longer than --flag-silent. In
one of them a frame has just overtaken another, which must still be logged. Later that one loses a frame, and soon
falls silent for good. What it sent in between must be logged before the flags come."""
# Bug: 1692
import os
import sys
import time

from support.lab import FLAG, Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE, STALLS, DIES = 500, 256, 600, 800
SAMPLES, LOST = b"\x05" * SIZE, DIES - 20

if "play" in sys.argv:
    order = [*range(STALLS - 1), STALLS, STALLS - 1, *range(STALLS + 1, LOST), *range(LOST + 1, DIES)]
    for count, number in enumerate(order if sys.argv[2] == "1" else range(1000 * RATE)):
        while count == STALLS and not os.path.exists(sys.argv[3]):
            time.sleep(.05)
        os.write(1, vdif(number, RATE, SAMPLES))
        time.sleep(1 / RATE)
    time.sleep(1000)

with Lab() as c:
    play = f"{sys.executable} {os.path.abspath(__file__)} play {{input}} {c.root / 'go'}"
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", f"{play} | tidelock vdif {c.graph} --from {{from}}")
    c.run()
    need(until(lambda: feed_status(c, "ant1")["acked"] >= STALLS - 1), "the first part was not logged")
    time.sleep(5)
    (c.root / "go").touch()
    need(until(lambda: feed_status(c, "ant1")["acked"] > DIES), "the silence was not flagged")
    logged = ok(c("read", "--feed", "ant1"))[:DIES * SIZE]
    print(f"{logged.count(FLAG) // SIZE} frames from before the silence are flags")
    sys.exit(int(logged != SAMPLES * LOST + FLAG * SIZE + SAMPLES * (DIES - LOST - 1)))
