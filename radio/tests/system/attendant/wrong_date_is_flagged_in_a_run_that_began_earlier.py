#!/usr/bin/python3
"""A run is submitted long after its start. One live digitiser of three has the date of the day before that, so it has
nothing for the feed. The attendant must flag it. With --control it sends nothing at all."""
# Bug: 1963
import os
import sys
import time

from radio_support.packets import vdif
from support.lab import Lab, feed_status, need, ok, tl, until

RATE, SIZE = 500, 256

if "play" in sys.argv:
    is_faulty = sys.argv[2] == "2"
    if is_faulty and "--control" in sys.argv:
        time.sleep(1000)
    began, offset = time.time(), 0 if is_faulty else 86400 * RATE
    for n in range(10**6):
        time.sleep(max(0, began + n / RATE - time.time()))
        os.write(1, vdif(offset + n, b"\x85" * SIZE, RATE))
    sys.exit()

with Lab() as c:
    play = f"{sys.executable} {os.path.abspath(__file__)} play {{input}} {' '.join(sys.argv[1:])}"
    c.graph.write_bytes(ok(tl(
        "correlator", "--site=-30.711,21.4439,1050", "--start", "2020-01-02T00:00:00", "--frequency", 1.4e9, "--real",
        "--centre=200,-80", "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128,
        "--flag-silent", 3, "--source", play + " | tidelock feed --vdif --live --from {from}")))
    c.run()
    need(until(lambda: time.sleep(.5) or feed_status(c, "ant0")["acked"] >= 12 * RATE, 90), "the others are not fed")
    flagged = feed_status(c, "ant2")["acked"]
    print(f"after 12 s, {flagged} of its rounds are flagged")
    sys.exit(int(flagged == 0))
