#!/usr/bin/python3
"""A capture of ten seconds has real samples, and EDV 1 headers that state half the feed's rate. `feed --vdif` refuses
such frames before it logs any, and so must `receive`. With --control the rate is the right one."""
# Bug: 1472
import struct
import sys

from radio_support.packets import pcap
from support.lab import EPOCH, F, SECONDS, START, Lab, ok

RATE, COUNT = 500, 5000


def frame(number):
    return struct.pack("<8I", SECONDS + number // RATE, EPOCH << 24 | number % RATE, (32 + F) // 8, 7 << 26 | 1,
                       1 << 24 | RATE * F // 1000, 0xACABFEED, 0, 0) + b"\x85" * F


with Lab() as c:
    c.run()
    (c.root / "night.pcap").write_bytes(pcap((7148, frame(number)) for number in range(COUNT)))
    rate = RATE * F * (1 if "--control" in sys.argv else 2)
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", rate)
    logged = ok(c("read", "--feed", "dish"))
    print(f"exit {done.returncode}; {logged.count(5) // F} of {COUNT} packets lie in {len(logged) // F} rounds")
    print(done.stderr.decode())
    sys.exit(int((done.returncode, logged) not in ((2, b""), (0, b"\x05" * F * COUNT))))
