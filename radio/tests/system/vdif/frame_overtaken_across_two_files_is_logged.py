#!/usr/bin/python3
"""A recording lies in two files, and its frames change places across the seam. The first is given, and then the second:
alone if that succeeded, and otherwise after the first, as docs/correlator.md says. Nothing may be flagged."""
# Bug: 1631
import sys

from support.lab import F, START, Lab, ok, said, vdif

RATE, SEAM, COUNT = 100, 250, 400
frames = [vdif(number, RATE, b"\x05" * F) for number in range(COUNT)]
frames.insert(SEAM, frames.pop(SEAM - 3))

with Lab() as c:
    def give(part, first=0):
        done = c("feed", "dish", "--vdif", "--from", first, "--start", START, "--sample-rate", RATE * F // 2,
                 input=b"".join(part))
        print(f"exit {done.returncode}:", said(done))
        return done.returncode == 0

    c.run()
    if give(frames[:SEAM]):
        give(frames[SEAM:], SEAM + 1)
    else:
        give(frames)
    sys.exit(int(ok(c("read", "--feed", "dish")) != b"\x05" * F * COUNT))
