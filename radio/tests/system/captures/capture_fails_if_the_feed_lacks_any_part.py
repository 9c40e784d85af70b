#!/usr/bin/python3
"""`receive --pcap` exits 0 only if the feed has all of the capture, even if the capture added something."""
# Bug: 1360
# Cases: other, disorder
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, vdif

RATE = 500
with Lab() as c:
    def give(numbers, value=b"\x05"):
        capture = pcap((7148, vdif(n, RATE, value * F)) for n in numbers)
        return c("receive", "dish", "--pcap", "-", "--start", START, "--sample-rate", RATE * F // 2, input=capture)

    c.run()
    if "disorder" in sys.argv:
        done, why = give([*range(400), *range(500, 1000), *range(400, 500)]), b"out of order"
    elif "other" in sys.argv:
        ok(give(range(1000)))
        done, why = give(range(1500), b"\x06"), b"other samples for round 0"
    else:
        ok(give([*range(400), *range(500, 1000)]))
        done, why = give(range(1500)), b"100 rounds from 400 to 499, but the feed has flags"
    assert done.returncode == 1 and why in done.stderr, done
