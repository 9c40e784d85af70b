#!/usr/bin/python3
"""Eleven files are joined as a shell's * sorts them: 0, 1, 10, 2, ... The latest has only 40 frames. Exit code 0 must
mean that the feed has them all. With --control they are in order."""
# Bug: 1551
import sys

from support.lab import F, START, Lab, ok, vdif

RATE, COUNT = 500, 5040
order = sorted(range(COUNT), key=lambda n: (int if "--control" in sys.argv else str)(n // RATE))

with Lab() as c:
    c.run()
    done = c("feed", "dish", "--vdif", "--start", START, "--sample-rate", RATE * F // 2,
             input=b"".join(vdif(n, RATE, b"\x05" * F) for n in order))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {COUNT} frames are logged\n{done.stderr.decode()}")
    sys.exit(int(done.returncode == 0 and logged < COUNT))
