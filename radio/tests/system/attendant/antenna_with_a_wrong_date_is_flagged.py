#!/usr/bin/python3
"""One live digitiser of three has yesterday's date, so it has nothing for the feed. The attendant must flag it, and
the others go on. With --control it sends nothing at all."""
# Bug: 1546
import calendar
import os
import sys
import time

from support.lab import START, Lab, feed_status, need, ok, tl, until, vdif

RATE, SIZE, ISO = 500, 256, "%Y-%m-%dT%H:%M:%S"
FIRST_SECOND = calendar.timegm(time.strptime(START, ISO))  # From which `vdif` counts.

if "play" in sys.argv:
    is_faulty = sys.argv[2] == "2"
    if is_faulty and "--control" in sys.argv:
        time.sleep(1000)
    began, offset = time.time(), (int(sys.argv[3]) - FIRST_SECOND - 86400 * is_faulty) * RATE
    for n in range(0, 10**6, 50):
        time.sleep(max(0, began + n / RATE - time.time()))
        sys.stdout.buffer.write(b"".join(vdif(offset + m, RATE, b"\x05" * SIZE) for m in range(n, n + 50)))
        sys.stdout.flush()
    sys.exit()

with Lab() as c:
    start = max(FIRST_SECOND, int(time.time()))  # A live night is submitted before it begins.
    play = f"{sys.executable} {os.path.abspath(__file__)} play {{input}} {start} {' '.join(sys.argv[1:])}"
    c.graph.write_bytes(ok(tl(
        "correlator", "--site=-30.711,21.4439,1050", "--start", time.strftime(ISO, time.gmtime(start)),
        "--frequency", 1.4e9, "--centre=200,-80", "--inputs", 3, "--bandwidth", 64000, "--channels", 8,
        "--integration", 128, "--flag-silent", 3, "--source", play + " | tidelock feed --vdif --live --from {from}")))
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    need(until(lambda: time.sleep(.5) or feed_status(c, "ant0")["acked"] >= 25 * RATE, 90), "the others are not fed")
    flagged = feed_status(c, "ant2")["acked"]
    print(f"after 25 s, {flagged} of its rounds are flagged\n{ok(c('status')).decode()}")
    sys.exit(int(flagged == 0))
