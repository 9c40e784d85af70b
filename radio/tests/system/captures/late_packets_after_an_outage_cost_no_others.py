#!/usr/bin/python3
"""docs/digitisers.md: for a capture, exit code 0 means that the feed has all of it.

A capture has an outage of 0.6 s. Ten packets from 0.4 s after that come 0.7 s late. The packets that came in order must
be logged, and the ten too unless the exit code is 1. In `one`, a single packet comes 0.3 s late.
With --control there is no outage."""
# Bug: 1930
# Cases: one
import struct
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, COUNT = 1000, 7000
OUTAGE = range(0) if "--control" in sys.argv else range(3000, 3600)
LATE, DELAY = (range(4000, 4001), 300) if "one" in sys.argv else (range(4000, 4010), 700)
ARRIVALS = sorted((n + DELAY * (n in LATE), n) for n in range(COUNT) if n not in OUTAGE)


def record(arrival, number):
    stamp = struct.pack("<2I", 1_800_000_000 + arrival // RATE, arrival % RATE * 10**6 // RATE)
    return stamp + pcap([(7148, vdif(number, RATE, b"\x05" * F))])[len(pcap([])) + len(stamp):]


with Lab() as c:
    c.run()
    (c.root / "night.pcap").write_bytes(pcap([]) + b"".join(record(*each) for each in ARRIVALS))
    done = c("receive", "dish", "--station", 1, "--start", START, "--sample-rate", RATE * F // 2,
             "--pcap", c.root / "night.pcap")
    logged = ok(c("read", "--feed", "dish"))
    lost = {number for _, number in ARRIVALS if logged[number * F:(number + 1) * F] != b"\x05" * F}
    print(f"{said(done)}\nexit {done.returncode}; the feed lacks {len(lost)} of the capture's packets")
    sys.exit(int(bool(lost - set(LATE) or (lost and done.returncode == 0))))
