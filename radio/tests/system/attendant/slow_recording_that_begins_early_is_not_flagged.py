#!/usr/bin/python3
"""docs/correlator.md: --flag-silent flags only a silent antenna, and "a slow disk flags nothing".

One station of three began to record 70 s before the graph's start. For 12 s its file comes at a twentieth of real time,
without any pause, and then fast. In `real_time` it comes at 0.95 of it. With --control it comes at a fifth."""
# Bug: 1691
# Cases: real_time
import os
import sys
import time

from support.lab import FLAG, Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE, EARLY_S, SLOW_S, ROUNDS = 500, 256, 70, 12, 7000
pace = 0.2 if "--control" in sys.argv else 0.95 if "real_time" in sys.argv else 0.05

if "play" in sys.argv:
    is_early = sys.argv[2] == "2"
    first, began = -EARLY_S * RATE * is_early, time.time()
    for n in range(first, ROUNDS):
        due = min((n - first) / (pace * RATE), SLOW_S) if is_early else n / RATE
        time.sleep(max(0, began + due - time.time()))
        sys.stdout.buffer.write(vdif(n, RATE, b"\x05" * SIZE))
        sys.stdout.flush()
    sys.exit()

with Lab() as c:
    play = f"{sys.executable} {os.path.abspath(__file__)} play {{input}} {' '.join(sys.argv[1:])}"
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", play + " | tidelock feed --vdif --from {from}")
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3, "--rounds", ROUNDS), "submit")
    need(until(lambda: time.sleep(.5) or feed_status(c, "ant2")["acked"] >= ROUNDS, 90), "the feed did not go on")
    flagged = ok(c("read", "--feed", "ant2"), "read").count(FLAG) // SIZE
    print(flagged, "rounds are flags, though the recording has them")
    sys.exit(int(flagged > 0))
