#!/usr/bin/python3
"""A live VDIF stream loses one frame, sends 50 more, and falls silent. Those 50 must be logged, and only the lost one
and the silence flagged. With --control none is lost."""
# Bug: 1549
import subprocess
import sys
import threading
import time

from support.lab import FLAG, Lab, T, design, feed_status, need, ok, until, vdif

RATE, SIZE, DIES = 500, 256, 1000
SAMPLES = b"\x05" * SIZE


def play(feeds, is_flagged):
    began, number, returns = time.time(), 0, 10**9
    while number < returns + 2 * RATE:
        time.sleep(max(0, began + number / RATE - time.time()))
        if is_flagged.is_set():
            returns = min(returns, number + RATE)
        frame = vdif(number, RATE, SAMPLES)
        feeds[0].stdin.write(frame)
        if not DIES <= number < returns and (number != DIES - 51 or "--control" in sys.argv):
            feeds[1].stdin.write(frame)
        number += 1
    for feed in feeds:
        feed.stdin.close()


with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3)
    c.run()
    feeds = [c.start(name, [T, "feed", *c.at, name, "--vdif"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                     bufsize=0) for name in ("ant0", "ant1")]
    is_flagged = threading.Event()
    threading.Thread(target=play, args=(feeds, is_flagged), daemon=True).start()
    need(until(lambda: feed_status(c, "ant1")["acked"] > DIES), "the silence was not flagged")
    is_flagged.set()
    code = feeds[1].wait(30)
    lost = ok(c("read", "--feed", "ant1"))[(DIES - 50) * SIZE:DIES * SIZE].count(FLAG) // SIZE
    print(f"exit {code}; {lost} frames from before the silence are flags\n{(c.root / 'ant1.log').read_text()}")
    sys.exit(int(lost > 0))
