#!/usr/bin/env python3
"""A wrong answer, which the fix of 507 misses: a frame with a damaged stamp must not be logged at full weight in another round.

One frame of a recording of 2000 has a wrong stamp. If it is exactly 65 frames ahead, it is released just before its twin comes, having been overtaken by only 64, and takes the true
frame's place. If it is among the last 64, and one flipped bit puts it up to 64 beyond the end, it is kept although later frames overtook it, and the feed is flagged up to it.
One that is 64, 66 or 128 ahead in the middle is left out."""
# Bug: 610
import sys
sys.dont_write_bytecode = True
from support.lab import *

FRAMES, SIZE = 2000, 256
with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); is_wrong = False
    for damaged, ahead in ((1000, 64), (1000, 65), (1000, 66), (1000, 128), (1975, 32)):
        out = ok(tl("vdif", c.graph, input=b"".join(vdif(n + ahead * (n == damaged), 500, bytes([1 + n % 100]) * SIZE) for n in range(FRAMES))), "vdif")
        wrong = [n for n in range(len(out) // SIZE) if out[n * SIZE] != 128 and (out[n * SIZE] != 1 + n % 100 or n >= FRAMES)]; is_wrong |= bool(wrong)
        print(f"frame {damaged} stamped {ahead} ahead: {len(out) // SIZE} rounds; with another round's samples: {wrong}")
    sys.exit(int(is_wrong))
