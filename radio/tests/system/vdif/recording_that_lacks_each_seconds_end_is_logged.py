#!/usr/bin/python3
"""C9: missing frames are flagged, and the others are logged in the rounds of their stamps.

A digitiser sends nothing in the last 3% of each second, as while a noise diode is on. In `fill` the recorder has put
its pattern there. The rate is the right one. With --control the 3% lie amid the second."""
# Bug: 2064
# Cases: fill
import sys

from support.lab import F, START, Lab, ok, said, vdif

RATE, COUNT = 100, 600
BLANKED = range(40, 43) if "--control" in sys.argv else range(97, 100)
FILL = bytes.fromhex("44332211") * ((32 + F) // 4) * ("fill" in sys.argv)
VALID = COUNT - COUNT // RATE * len(BLANKED)

with Lab() as c:
    c.run()
    recording = b"".join(FILL if n % RATE in BLANKED else vdif(n, RATE, b"\x05" * F) for n in range(COUNT))
    print(said(c("feed", "dish", "--vdif", "--start", START, "--sample-rate", RATE * F // 2, "--until", COUNT,
                 input=recording)))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"{logged} of {VALID} valid frames are logged")
    sys.exit(int(logged != VALID))
