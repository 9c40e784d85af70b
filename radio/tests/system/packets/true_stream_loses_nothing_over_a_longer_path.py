#!/usr/bin/env python3
"""A loss, which the fix of 602 only shortens. O9: `receive` "logs each packet's samples in the round of its time stamp"; B14.

As in 602, but the packets take 1.5 s to arrive. Their stamps are UTC and never jump. After a queue on the path is lost, 10 s of them are received, called `early`
and thrown away, and when the stream is believed at last, those 10 s are flagged. With DELAY=.3 none is lost.

Cause: Sequencer::is_on_time (radio/packets/sequencer.cpp) believes such a stream once it has lasted 10 s, but the packets that proved it were not kept."""
# Bug: 738
import calendar, sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
QUEUED, LOST, AFTER = 500, 300, 20 * PER_SECOND
delay = float(os.environ.get("DELAY", 1.5))
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    start = int(time.time()) + 25; year = time.gmtime(start).tm_year; at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.graph.write_bytes(ok(tl("correlator", "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128,
                              "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start))), "correlator")); c.run()
    c.start("receive", [T, "receive", *c.at, "ant0", "--station", 1, "--listen", "%s:%d" % at], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()) and time.time() < start, "receive did not start in time")
    for index in [*range(QUEUED), *range(QUEUED + LOST, QUEUED + LOST + AFTER)]:
        time.sleep(max(0, start + (index + LOST * (index < QUEUED)) / PER_SECOND + delay - time.time())); second, frame = divmod(index, PER_SECOND)
        stamp = struct.pack("<2I", start + second - calendar.timegm((year, 1, 1, 0, 0, 0)), 2 * (year - 2000) << 24 | frame)
        wire.sendto(stamp + vdif(0, PER_SECOND, b"\x05" * SIZE)[8:], at)
    until(lambda: feed_status(c, "ant0")["acked"] >= QUEUED + LOST + AFTER, 5)
    feed = ok(c("read", "--feed", "ant0"), "read"); need(b"\x05" in feed[:QUEUED * SIZE], "the first packets were not logged")
    good = feed[QUEUED * SIZE:].count(5) // SIZE
    print(f"of {AFTER} packets that came afterwards, {good} are in the log; receive last said: {log.read_text().splitlines()[-1]}")
    sys.exit(int(good < .9 * AFTER))
