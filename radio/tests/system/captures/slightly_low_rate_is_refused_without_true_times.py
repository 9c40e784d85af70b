#!/usr/bin/python3
"""docs/digitisers.md: packets of another rate are malformed, and exit code 0 means that the feed has all of a capture.

A stream has 125 frames in each second, and the feed 128. It was captured as it was replayed at full speed. It must be
refused within three seconds. With --control it has half the rate."""
# Bug: 1926
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, FEEDS_RATE = 64 if "--control" in sys.argv else 125, 128

with Lab() as c:
    c.run()
    (c.root / "night.pcap").write_bytes(pcap((7148, vdif(n, RATE, b"\x05" * F)) for n in range(20 * RATE)))
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--station", 1, "--start", START,
             "--sample-rate", FEEDS_RATE * F // 2, "--to", "10.0.0.2:7148")
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}: {said(done)}\n{logged} frames of the wrong rate are logged")
    sys.exit(int(done.returncode == 0 or logged > 3 * FEEDS_RATE))
