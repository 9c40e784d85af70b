#!/usr/bin/python3
"""docs/digitisers.md: if the stream comes by two paths, up to a second apart, all that the faster brings is taken.

The slower is 0.4 s behind. The faster is away for a second, and the slower fails from the packet with which it returns,
as when a route is switched and switched back. With --control the slower does not fail."""
# Bug: 1630
# Cases: utc
import socket
import struct
import sys
import time

from support.lab import F, Lab, T, need, ok, until

RATE, COUNT, LAG_S = 500, 2000, 0.4
EPOCH_40 = 1577836800
FASTER = [*range(500), *range(1000, COUNT + 500)]
SLOWER = range(COUNT if "--control" in sys.argv else 1000)

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as one, socket.socket(type=socket.SOCK_DGRAM) as other:
    c.run()
    began = int(time.time()) + 3
    start = began if "utc" in sys.argv else EPOCH_40
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 1,
                                   "--start", time.strftime("%FT%T", time.gmtime(start)), "--sample-rate", RATE * F,
                                   "--sender", "127.0.0.1,127.0.0.2", "--until", COUNT])
    need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "the receiver did not start")
    other.bind(("127.0.0.2", 0))
    for due, path, n in sorted([(n / RATE, 0, n) for n in FASTER] + [(n / RATE + LAG_S, 1, n) for n in SLOWER]):
        time.sleep(max(0, began + due - time.time()))
        header = struct.pack("<4I16x", start - EPOCH_40 + n // RATE, 40 << 24 | n % RATE, (32 + F) // 8, 7 << 26 | 1)
        (one, other)[path].sendto(header + b"\x85" * F, ("127.0.0.1", 7148))
    receiver.wait(60)
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"{logged} of {COUNT} packets are logged;", (c.root / "receive.log").read_text().splitlines()[-1])
    sys.exit(int(logged != COUNT))
