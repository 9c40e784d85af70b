#!/usr/bin/python3
"""Eleven files are joined as a shell's * sorts them, and the latest has only two packets. Exit code 0 must mean that
the feed has them all."""
# Bug: 1479
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, vdif

RATE = 500
frames = sorted(range(10 * RATE + 2), key=lambda frame: str(frame // RATE))
packets = [(7148, vdif(frame, RATE, b"\x05" * F)) for frame in frames]

with Lab() as c:
    c.run()
    done = c("receive", "dish", "--pcap", "-", "--station", 1, "--start", START, "--sample-rate", RATE * F // 2,
             input=pcap(packets))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {len(packets)} packets are logged\n{done.stderr.decode()}")
    sys.exit(int(logged < len(packets) and (done.returncode != 1 or b"out of order" not in done.stderr)))
