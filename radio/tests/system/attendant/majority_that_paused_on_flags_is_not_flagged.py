#!/usr/bin/env python3
"""A loss, which the fix of 800 causes. docs/correlator.md: the attendant flags nobody while most of the array is silent.

Three of five senders are cut off together for 12 s, and keep their samples. The last round that each had sent was flags of its own, as after interference that
saturates the array, or frames marked invalid. The attendant takes the three for dead, logs flags for them, and their senders are refused when they come back.
With LAST=samples it waits for them.

Cause: Attendant::find_the_dead (radio/correlator/attendant.cpp) takes one round of flags at a log's end for an earlier attendant's, even in an attendant that has
watched the antenna send it."""
# Bug: 835
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, CUT, BACK, END = 500, 256, 2000, 8000, 10000
data = bytearray(b"\x05" * SIZE * END)
if os.environ.get("LAST") != "samples": data[(CUT - 1) * SIZE:CUT * SIZE] = FLAG * SIZE
with Lab() as c:
    design(c.graph, "--inputs", 5, "--radius", 20, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 2)
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    feeds = [c.start(f"ant{i}", [T, "feed", *c.at, f"ant{i}"], stdin=sp.PIPE, bufsize=0) for i in range(5)]; sent, began = [0] * 5, time.time()
    for n in range(50, END + 1, 50):
        time.sleep(max(0, began + n / RATE - time.time()))
        for i, feed in enumerate(feeds):
            if i >= 2 and CUT < n < BACK: continue
            with contextlib.suppress(OSError): feed.stdin.write(data[sent[i] * SIZE:n * SIZE])
            sent[i] = n
    until(lambda: feed_status(c, "ant4")["acked"] >= END, 5); log = ok(c("read", "--feed", "ant4"), "read"); lost = log[CUT * SIZE:].count(FLAG) // SIZE
    print(f"{lost} rounds of ant4 were flagged; its sender exited {feeds[4].poll()}:", (c.root / "ant4.log").read_text()[-200:])
    sys.exit(int(lost > 0))
