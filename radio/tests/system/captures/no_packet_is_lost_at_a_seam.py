#!/usr/bin/python3
"""A SPEAD stream lies in two files, which have every packet between them. The first is given, and then the second:
alone if that succeeded, and otherwise after the first, as docs/digitisers.md says. Nothing may be flagged.

The seam is within a heap of four packets. With `swapped` a heap is one packet, and the seam is between two that
changed places on the way. With --control it is between two heaps in order."""
# Bug: 1631
# Cases: swapped
import sys

import numpy as np

from radio_support.packets import FIRST_SAMPLE, HEAP, meerkat, pcap
from support.lab import FLAG, Lab, ok, said

COUNT = 200
EACH = 1 if "swapped" in sys.argv else 4
packets = [(7148, packet) for n in range(COUNT) for packet in meerkat(n, np.full(HEAP, 20), most=5120 // EACH)]
seam = 100 * EACH
if "--control" not in sys.argv:
    seam += EACH // 2
    if "swapped" in sys.argv:
        packets[seam - 1], packets[seam] = packets[seam], packets[seam - 1]

with Lab() as c:
    def receive(part):
        (c.root / "night.pcap").write_bytes(pcap(part))
        done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--format", "spead", "--station", 14,
                 "--first-sample", FIRST_SAMPLE, "--sample-rate", 100 * HEAP)
        print(f"exit {done.returncode}:", said(done))
        return done.returncode == 0

    c.run()
    receive(packets[seam:] if receive(packets[:seam]) else packets)
    logged = ok(c("read", "--feed", "dish"))
    print(f"{logged.count(FLAG)} of {len(logged)} samples are flagged")
    sys.exit(int(logged != b"\x05" * HEAP * COUNT))
