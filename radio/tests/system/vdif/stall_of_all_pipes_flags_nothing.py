#!/usr/bin/python3
"""docs/correlator.md: --flag-silent counts only time in which half the array is heard, and a slow disk flags nothing.

Two recordings lie on one disk, which stands still for 6 s. In one of them a frame has just overtaken another, which
must still be logged. With --control the disk does not stand still."""
# Bug: 1692
import subprocess
import sys
import time

from support.lab import FLAG, Lab, T, design, feed_status, need, ok, until, vdif

RATE, SIZE, HALF = 500, 256, 1000


def frames(numbers):
    return b"".join(vdif(number, RATE, b"\x05" * SIZE) for number in numbers)


with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3)
    c.run()
    orders = {"ant0": range(2 * HALF), "ant1": [*range(HALF - 1), HALF, HALF - 1, *range(HALF + 1, 2 * HALF)]}
    feeds = {name: c.start(name, [T, "feed", *c.at, name, "--vdif"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
             for name in orders}
    for name, feed in feeds.items():
        feed.stdin.write(frames(orders[name][:HALF]))
        feed.stdin.flush()
    if "--control" not in sys.argv:
        need(until(lambda: feed_status(c, "ant1")["acked"] >= HALF - 1), "the first half was not logged")
        time.sleep(6)
    for name, feed in feeds.items():
        feed.stdin.write(frames(orders[name][HALF:]))
        feed.stdin.close()
    code = feeds["ant1"].wait(30)
    lost = ok(c("read", "--feed", "ant1")).count(FLAG) // SIZE
    print(f"exit {code}; {lost} frames are flags\n{(c.root / 'ant1.log').read_text()}")
    sys.exit(int(lost > 0))
