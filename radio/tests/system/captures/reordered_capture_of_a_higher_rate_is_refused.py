#!/usr/bin/python3
"""A capture of six seconds has 126 frames in each, and the feed is said to have 125. Its packets took two paths, so
that each pair has changed places. It must not be logged stretched, with exit code 0. With --control none has."""
# Bug: 2243
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE = 126
COUNT = 6 * RATE

with Lab() as c:
    c.run()
    numbers = [number ^ ("--control" not in sys.argv) for number in range(COUNT)]
    capture = c.root / "night.pcap"
    capture.write_bytes(pcap((7148, vdif(number, RATE, b"\x05" * F)) for number in numbers))
    done = c("receive", "dish", "--station", 1, "--start", START, "--sample-rate", 125 * F // 2, "--pcap", capture)
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {COUNT} packets are logged: {said(done)}")
    sys.exit(int(done.returncode == 0 and logged != COUNT))
