#!/usr/bin/python3
"""docs/correlator.md: only a frame that comes 64 or more too soon is left out. Near a recording's end one frame is
lost, and the next overtakes five others. With --control that is in its middle."""
# Bug: 1636
import sys

from support.lab import F, START, Lab, ok, said, vdif

RATE, COUNT = 500, 1000
LOST = 500 if "--control" in sys.argv else 970
ORDER = [*range(LOST - 5), LOST + 1, *range(LOST - 5, LOST), *range(LOST + 2, COUNT)]

with Lab() as c:
    c.run()
    done = c("feed", "dish", "--vdif", "--start", START, "--sample-rate", RATE * F // 2, "--until", COUNT,
             input=b"".join(vdif(number, RATE, b"\x05" * F) for number in ORDER))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {len(ORDER)} frames are logged;", said(done))
    sys.exit(int(logged != len(ORDER)))
