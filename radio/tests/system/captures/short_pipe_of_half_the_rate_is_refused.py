#!/usr/bin/python3
"""A capture of 1.5 s comes through a pipe, and has half the feed's rate. `receive` must not exit 0 with its samples at
the wrong times. With --control it is a file."""
# Bug: 1550
import struct
import sys

from radio_support.packets import pcap
from support.lab import EPOCH, F, SECONDS, START, Lab, ok

RATE, COUNT = 500, 750


def frame(number):
    return struct.pack("<8I", SECONDS + number // RATE, EPOCH << 24 | number % RATE, (32 + F) // 8, 7 << 26 | 1,
                       1 << 24 | RATE * F // 1000, 0xACABFEED, 0, 0) + b"\x85" * F


with Lab() as c:
    c.run()
    capture = pcap((7148, frame(number)) for number in range(COUNT))
    (c.root / "night.pcap").write_bytes(capture)
    done = c("receive", "dish", "--pcap", c.root / "night.pcap" if "--control" in sys.argv else "-", "--station", 1,
             "--start", START, "--sample-rate", 2 * RATE * F, input=capture)
    rounds = len(ok(c("read", "--feed", "dish"))) // F
    print(f"exit {done.returncode}; {COUNT} packets lie in {rounds} rounds\n{done.stderr.decode()}")
    sys.exit(int(done.returncode == 0))
