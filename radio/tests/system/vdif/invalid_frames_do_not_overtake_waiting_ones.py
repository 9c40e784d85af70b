#!/usr/bin/python3
"""A recording in order has real samples, and EDV 1 headers that state the bandwidth. One frame in four is marked
invalid. All the others must be logged. With --control `--ignore-extended` is given."""
# Bug: 1473
import struct
import sys

from support.lab import EPOCH, F, FLAG, SECONDS, START, Lab, ok

RATE = 4000


def frame(number):
    return struct.pack("<8I", (number % 4 == 3) << 31 | SECONDS, EPOCH << 24 | number, (32 + F) // 8, 7 << 26 | 1,
                       1 << 24 | RATE * F // 2000, 0xACABFEED, 0, 0) + b"\x85" * F


with Lab() as c:
    c.run()
    done = c("feed", "dish", "--vdif", "--start", START, "--sample-rate", RATE * F,
             *["--ignore-extended"] * ("--control" in sys.argv), input=b"".join(map(frame, range(RATE))))
    logged = ok(c("read", "--feed", "dish"))
    print(f"exit {done.returncode}; {logged.count(5) // F} of {RATE * 3 // 4} valid frames\n{done.stderr.decode()}")
    sys.exit(int(logged != (b"\x05" * 3 * F + FLAG * F) * (RATE // 4)))
