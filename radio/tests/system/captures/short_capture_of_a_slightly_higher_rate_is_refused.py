#!/usr/bin/python3
"""A capture of two seconds has 128 frames in each, and the feed is said to have 125. It must not be logged stretched,
with exit code 0. With --control the rate is the right one."""
# Bug: 1720
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, COUNT = 128, 256

with Lab() as c:
    c.run()
    rate = RATE if "--control" in sys.argv else 125
    capture = c.root / "night.pcap"
    capture.write_bytes(pcap((7148, vdif(number, RATE, b"\x05" * F)) for number in range(COUNT)))
    done = c("receive", "dish", "--station", 1, "--start", START, "--sample-rate", rate * F // 2, "--pcap", capture)
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {COUNT} packets are logged: {said(done)}")
    sys.exit(int(done.returncode == 0 and logged != COUNT))
