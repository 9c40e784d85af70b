#!/usr/bin/python3
"""A stream lies in two captures, or in `vdif` two recordings. It is in order but for one packet, which comes 20 too
late, and so begins the second file. That is given alone if the first succeeded, and otherwise after the first. Nothing
may be flagged. With --control it comes 3 too late."""
# Bug: 1962
# Cases: vdif
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, SEAM, COUNT = 100, 250, 400
OPTIONS = ("--start", START, "--sample-rate", RATE * F // 2)
frames = [vdif(number, RATE, b"\x05" * F) for number in range(COUNT)]
frames.insert(SEAM, frames.pop(SEAM - (3 if "--control" in sys.argv else 20)))

with Lab() as c:
    def give(part, first=0):
        if "vdif" in sys.argv:
            done = c("feed", "dish", "--vdif", "--from", first, *OPTIONS, input=b"".join(part))
        else:
            done = c("receive", "dish", "--pcap", "-", *OPTIONS, input=pcap((7148, each) for each in part))
        print(f"exit {done.returncode}:", said(done))
        return done.returncode == 0

    c.run()
    if give(frames[:SEAM]):
        give(frames[SEAM:], SEAM + 1)
    else:
        give(frames)
    sys.exit(int(ok(c("read", "--feed", "dish")) != b"\x05" * F * COUNT))
