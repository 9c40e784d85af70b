#!/usr/bin/python3
"""docs/correlator.md: --flag-silent flags only a silent antenna, and "a slow disk flags nothing".

Three sound recordings begin with round 0. For 8 s one comes at a tenth of real time, without any pause, and then fast.
In `overlap` it begins 70 s early, comes at a twentieth, and is two files that overlap by 0.3 s.
With --control the first comes at half of real time, and the files do not overlap."""
# Bug: 1920
# Cases: overlap
import os
import sys
import time

from support.lab import FLAG, Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE, ROUNDS = 500, 256, 7000
is_control = "--control" in sys.argv
pace, slow_s, frames = 0.5 if is_control else 0.1, 8, range(ROUNDS)
if "overlap" in sys.argv:
    seam = -70 * RATE + 160
    pace, slow_s, frames = 0.05, 14, [*range(-70 * RATE, seam), *range(seam - 150 * (not is_control), ROUNDS)]

if "play" in sys.argv:
    is_slow, began = sys.argv[2] == "2", time.time()
    for count, n in enumerate(frames if is_slow else range(ROUNDS)):
        due = min(count / (pace * RATE), slow_s) if is_slow else n / RATE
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
