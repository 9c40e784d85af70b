#!/usr/bin/python3
"""A recording that is submitted ten minutes after its start logs the sky from then on, behind flags.
If its start is three `days` early, that is a mistake: no flags are logged, and the receiver says what to do."""
# Bug: 1362
# Cases: days
import socket
import struct
import sys
import time

from support.lab import F, FLAG, Lab, T, feed_status, need, ok, until

RATE, LATE, EPOCH_40 = 50, 3 * 86400 if "days" in sys.argv else 600, 1577836800
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.run()
    start = int(time.time()) - LATE
    c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 0, "--sample-rate",
                        RATE * F // 2, "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start))])
    need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "receive did not start")
    for number in range(RATE):
        header = struct.pack("<4I16x", start + LATE - EPOCH_40, 40 << 24 | number, (32 + F) // 8, 1 << 31 | 7 << 26)
        wire.sendto(header + b"\x85" * F, ("127.0.0.1", 7148))
        time.sleep(1 / RATE)
    if "days" in sys.argv:
        assert until(lambda: "raise --max-gap" in (c.root / "receive.log").read_text())
        sys.exit(int(feed_status(c, "dish")["acked"] != 0))
    assert until(lambda: feed_status(c, "dish")["acked"] == (LATE + 1) * RATE), (c.root / "receive.log").read_text()
    assert ok(c("read", "--feed", "dish")) == FLAG * F * LATE * RATE + b"\x05" * F * RATE
