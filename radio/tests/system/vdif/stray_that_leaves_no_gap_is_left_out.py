#!/usr/bin/env python3
"""A wrong answer, which the fixes of 507 and 610 miss. docs/correlator.md: a frame "that comes 64 frames or more too soon is left out, and so are two with one stamp
and other samples".

A recording has one frame too many, whose stamp is up to 63 ahead. It is given at full weight in that round, and the true frame is dropped as a repeat. So is one of
two frames running that are both stamped 65 ahead. One too many that is 100 ahead is left out.

Cause: VdifConverter::hold (radio/vdif/vdif_converter.cpp) releases a waiting frame as soon as the stream reaches it, which is just before its twin comes.
Twins meet only if some earlier gap happens to be holding the stream back."""
# Bug: 733
import sys
sys.dont_write_bytecode = True
from support.lab import *

SIZE, AT = 256, 200
true = [(n, n) for n in range(600)]  # A stamp, and whose samples it has.
cases = {f"one too many, {ahead} ahead": true[:AT] + [(AT + ahead, AT)] + true[AT:] for ahead in (8, 32, 100)}
cases["two running, 65 ahead"] = true[:AT] + [(AT + 65, AT), (AT + 66, AT + 1)] + true[AT + 2:]
with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); is_wrong = False
    for case, frames in cases.items():
        out = ok(tl("vdif", c.graph, input=b"".join(vdif(stamp, 500, bytes([1 + n % 120]) * SIZE) for stamp, n in frames)), "vdif")
        wrong = [n for n in range(len(out) // SIZE) if out[n * SIZE] not in (128, 1 + n % 120)]; is_wrong |= bool(wrong)
        print(f"{case}: rounds with another round's samples: {wrong}")
    sys.exit(int(is_wrong))
