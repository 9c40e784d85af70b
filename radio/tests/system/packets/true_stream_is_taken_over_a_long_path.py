#!/usr/bin/env python3
"""A loss of the rest of the night, since bug 260 was fixed; the fix of 508 misses it. O9: `receive` "logs each packet's samples in the round of its time
stamp"; docs/digitisers.md: a packet is `early` if it "is further ahead than the digitiser can be".

The digitiser's stamps are exactly UTC, and never jump. Its packets take 0.3 s to arrive (a satellite hop, or long packets, or a host whose clock is that much
fast). When the receiver starts, the path has a queue of a further 0.6 s, which is then lost. Every later packet is taken for `early`, for ever, though it is
0.3 s *behind* the host's UTC: only stamps within 0.25 s of that, either way, are let off. With DELAY=0 it goes on."""
# Bug: 602
import calendar, sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
QUEUED, LOST, AFTER = 500, 300, 20 * PER_SECOND
delay = float(os.environ.get("DELAY", .3))
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    start = int(time.time()) + 10; year = time.gmtime(start).tm_year; at, log = ("127.0.0.1", port()), c.root / "receive.log"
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
