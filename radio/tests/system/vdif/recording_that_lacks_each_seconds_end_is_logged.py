#!/usr/bin/python3
"""C9: missing frames are flagged, and the others are logged in the rounds of their stamps.

A digitiser sends nothing in the last 3% of each second, as while a noise diode is on. In `fill` the recorder has put
its pattern there. The rate is the right one, but a lower one has the same numbers, so it is refused until the user
vouches for the rate. With --control the 3% lie amid the second."""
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
    feed = ("feed", "dish", "--vdif", "--start", START, "--sample-rate", RATE * F // 2, "--until", COUNT)
    done = c(*feed, input=recording)
    if "--control" not in sys.argv:
        assert done.returncode == 2 and "--trust-rate" in said(done), said(done)
        assert ok(c("read", "--feed", "dish")) == b""
        done = c(*feed, "--trust-rate", input=recording)
    print(said(done))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"{logged} of {VALID} valid frames are logged")
    sys.exit(int(logged != VALID))
