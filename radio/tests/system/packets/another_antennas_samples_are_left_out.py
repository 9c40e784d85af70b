#!/usr/bin/env python3
"""A wrong answer, and a loss. docs/digitisers.md: a packet "of another thread, polarisation, station or host" is `foreign`, and is left out.
SECURITY.md: only "whoever can send from a digitiser's address, or is there before it, can supply its samples".

Stations 1 and 2 reach the same port from different addresses. The receiver follows station 1, which came first. Then station 1 is silent for
1.5 s. The receiver changes over to station 2 for good: its samples go into the feed as station 1's, at full weight, and when station 1
returns it is that one which is dropped. The only line printed is for the missing second, and there is no option that names the station."""
# Bug: 254
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, DIES, RETURNS, ENDS = 500, 256, 1000, 1750, 4000
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as one, socket.socket(type=socket.SOCK_DGRAM) as two:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.run()
    at, log = ("127.0.0.1", port()), c.root / "receive.log"; one.bind(("127.0.0.11", 0)); two.bind(("127.0.0.12", 0))
    c.start("receive", [T, "receive", *c.at, "ant0", "--station", 1, "--sender", "0.0.0.0", "--listen", "%s:%d" % at], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start"); began = time.time()
    for index in range(ENDS):
        time.sleep(max(0, began + index / PER_SECOND - time.time()))
        if not DIES <= index < RETURNS: one.sendto(vdif(index, PER_SECOND, b"\x01" * SIZE, station=1), at)
        if index >= 250: two.sendto(vdif(index, PER_SECOND, b"\x02" * SIZE, station=2), at)
    time.sleep(2); feed = ok(c("read", "--feed", "ant0"), "read"); need(feed[:DIES * SIZE] == b"\x01" * DIES * SIZE, "the first packets were not logged")
    others, own = feed.count(2) // SIZE, feed[RETURNS * SIZE:].count(1) // SIZE
    print(f"the feed has {others} packets of station 2, and {own} of the {ENDS - RETURNS} that station 1 sent after it returned; receive said:\n{log.read_text()}")
    sys.exit(int(others > 0 or own < .9 * (ENDS - RETURNS)))
