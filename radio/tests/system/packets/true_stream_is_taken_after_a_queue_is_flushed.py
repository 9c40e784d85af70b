#!/usr/bin/env python3
"""A loss of the rest of the night, since bug 260 was fixed. O9: `receive` "logs each packet's samples in the round of its time stamp"; docs/digitisers.md:
a packet is `early` if it "is further ahead than the digitiser can be". A cut "may cost time, but never a right answer".

The digitiser's stamps are exactly UTC, and never jump. For 25 s the path to the receiver has a standing queue of 0.6 s (a congested link, or a relay that
is behind). Then the queue is lost, as when the link or the relay is reset, and packets arrive on time again. Only 0.6 s of them are missing. But the receiver
takes every later packet for `early`, for ever, and nothing restarts it. Case start: only the receiver's very first packets are late, and the rest of that queue is lost.
With QUEUE=0 the same packets are lost, but none is late, and it goes on."""
# Bug: 508
# Cases: start
import calendar, sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
BEGINS, ENDS = (0, 10) if "start" in sys.argv else (2 * PER_SECOND, 27 * PER_SECOND)  # The packets that go through the queue,
LOST, AFTER = 300, 20 * PER_SECOND                                                     # those that are lost with it, and those that follow.
queue = float(os.environ.get("QUEUE", LOST / PER_SECOND))
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    start = int(time.time()) + 10; year = time.gmtime(start).tm_year; at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.graph.write_bytes(ok(tl("correlator", "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128,
                              "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start))), "correlator")); c.run()
    c.start("receive", [T, "receive", *c.at, "ant0", "--station", 1, "--listen", "%s:%d" % at], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start")
    for index in [*range(ENDS), *range(ENDS + LOST, ENDS + LOST + AFTER)]:
        time.sleep(max(0, start + index / PER_SECOND + (queue if BEGINS <= index < ENDS else 0) - time.time())); second, frame = divmod(index, PER_SECOND)
        stamp = struct.pack("<2I", start + second - calendar.timegm((year, 1, 1, 0, 0, 0)), 2 * (year - 2000) << 24 | frame)
        wire.sendto(stamp + vdif(0, PER_SECOND, b"\x05" * SIZE)[8:], at)
    until(lambda: feed_status(c, "ant0")["acked"] >= ENDS + LOST + AFTER, 10)
    feed = ok(c("read", "--feed", "ant0"), "read"); need(b"\x05" in feed[:ENDS * SIZE], "the first packets were not logged")
    good = feed[ENDS * SIZE:].count(5) // SIZE
    print(f"of {AFTER} packets that came on time afterwards, {good} are in the log; receive last said: {log.read_text().splitlines()[-1]}")
    sys.exit(int(good < .9 * AFTER))
