#!/usr/bin/python3
"""One host sends two streams with the same station and stamps, in turns of 300 packets, and either may be first. The
feed must not have samples of both. With --control the second has another station."""
# Bug: 1545
import socket
import sys
import time

from support.lab import F, START, Lab, T, need, ok, until, vdif

RATE, END = 500, 1800
TURN, OTHER_STATION = 300, 2 if "--control" in sys.argv else 1

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as one, socket.socket(type=socket.SOCK_DGRAM) as other:
    c.run()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 1,
                                   "--start", START, "--sample-rate", RATE * F // 2])
    said = (c.root / "receive.log").read_text
    need(until(lambda: "listening" in said()), "it does not listen")
    streams = [(one, 1, b"\x05" * F), (other, OTHER_STATION, b"\x06" * F)]
    for first in range(0, END, TURN):
        for wire, station, samples in streams:
            for number in range(first, first + TURN):
                wire.sendto(vdif(number, RATE, samples, station), ("127.0.0.1", 7148))
                time.sleep(.5 / RATE)
        streams.reverse()
    receiver.terminate()
    receiver.wait(30)
    logged = ok(c("read", "--feed", "dish"))
    print(f"{logged.count(5) // F} packets of one and {logged.count(6) // F} of the other are logged\n{said()}")
    sys.exit(int(5 in logged and 6 in logged))
