#!/usr/bin/python3
"""One live digitiser of three has yesterday's date, so it has nothing for the feed. The attendant must flag it, and
the others go on. With --control it sends nothing at all."""
# Bug: 1546
# Open: always
import os
import sys
import time

from support.lab import Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE = 500, 256

if "play" in sys.argv:
    is_faulty = sys.argv[2] == "2"
    if is_faulty and "--control" in sys.argv:
        time.sleep(1000)
    began, offset = time.time(), -86400 * RATE * is_faulty
    for n in range(0, 10**6, 50):
        time.sleep(max(0, began + n / RATE - time.time()))
        sys.stdout.buffer.write(b"".join(vdif(offset + m, RATE, b"\x05" * SIZE) for m in range(n, n + 50)))
        sys.stdout.flush()
    sys.exit()

with Lab() as c:
    play = f"{sys.executable} {os.path.abspath(__file__)} play {{input}} {' '.join(sys.argv[1:])}"
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", play + " | tidelock feed --vdif --from {from}")
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    need(until(lambda: time.sleep(.5) or feed_status(c, "ant0")["acked"] >= 25 * RATE, 90), "the others are not fed")
    flagged = feed_status(c, "ant2")["acked"]
    print(f"after 25 s, {flagged} of its rounds are flagged\n{ok(c('status')).decode()}")
    sys.exit(int(flagged == 0))
