#!/usr/bin/python3
"""Eleven files of a second each are joined as a shell's * sorts them: 0, 1, 10, 2, ... Exit code 0 must mean that the
feed has them all. With --control they are in order."""
# Bug: 1479
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, vdif

RATE = 500
files = sorted(range(11), key=int if "--control" in sys.argv else str)
packets = [(7148, vdif(file * RATE + n, RATE, b"\x05" * F)) for file in files for n in range(RATE)]

with Lab() as c:
    c.run()
    done = c("receive", "dish", "--pcap", "-", "--station", 1, "--start", START, "--sample-rate", RATE * F // 2,
             input=pcap(packets))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {len(packets)} packets are logged\n{done.stderr.decode()}")
    sys.exit(int(done.returncode == 0 and logged < len(packets)))
