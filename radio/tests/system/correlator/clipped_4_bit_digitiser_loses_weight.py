#!/usr/bin/env python3
"""A wrong answer. docs/correlator.md: what is saturated "is left out of the sums and counted. So is a whole round in which the digitiser
clipped more than 1 value in 64."

That holds only for 8 bits. Two antennas record a source in VDIF of 4 bits. From the third integration on, a transmitter at one of them
makes its digitiser clip two values in three. The source then has a third of its flux in the channels far from the transmitter, at full
weight, and nothing is counted as saturated. SPEAD with --shift 3 or 4 has the same fault."""
# Bug: 256
import cmath, sys
sys.dont_write_bytecode = True
from support.lab import *

CHANNELS, LENGTH, RATE, SAMPLES = 32, 64, 64000, 1000  # The last is for each VDIF frame.
TOTAL, chance = 4 * LENGTH * 16 * CHANNELS // SAMPLES * SAMPLES + SAMPLES, random.Random(1)
noise = lambda: complex(chance.gauss(0, 1.9), chance.gauss(0, 1.9))  # Two of these make the usual 2.7 steps.
source = [noise() for _ in range(TOTAL)]
with Lab() as c:
    (c.root / "layout").write_text("a 0 0 0\nb 0 0 0\n")
    first_slice = design(c.graph, "--layout", c.root / "layout", "--dut1=0", "--bandwidth", RATE, "--channels", CHANNELS, "--integration", LENGTH, "--spare-delay", 0)
    rounds = first_slice + 4 * LENGTH; c.run("--rate", "max")
    for name in "ab":
        tone = lambda n: 14 * cmath.exp(2j * cmath.pi * .0157 * n) if name == "b" and n >= 2 * LENGTH * 16 * CHANNELS else 0
        code = lambda part: min(15, max(0, round(part) + 8))
        data = bytes(code(v.real) | code(v.imag) << 4 for n, wave in enumerate(source) for v in [wave + noise() + tone(n)])
        frames = (struct.pack("<8I", SECONDS + at // RATE, EPOCH << 24 | at % RATE // SAMPLES, (32 + SAMPLES) // 8, 1 << 31 | 3 << 26, 0, 0, 0, 0)
                  + data[at:at + SAMPLES] for at in range(0, TOTAL, SAMPLES))
        ok(c("feed", name, "--vdif", "--until", rounds, input=b"".join(frames)), "feed")
    need(until(lambda: c.saved() >= rounds), "not saved")
    found = integrations(ok(c("read", "visibilities", "--to", rounds), "read"), first_slice, LENGTH, CHANNELS, 2)
    far = [*range(2, 10), *range(23, 30)]
    (before, _), (after, weight) = ((sum(found[n][1][k, 0, 1][0].real for k in far), sum(found[n][1][k, 0, 1][1] for k in far)) for n in (1, 3))
    share, whole = weight / (len(far) * 16 * LENGTH), data[-10000:]
    clipped = sum((byte & 15 in (0, 15)) + (byte >> 4 in (0, 15)) for byte in whole) / 20000
    print(f"with {clipped:.0%} of the values clipped, the source has {after / before / (share or 1):.2f} of its flux, at {share:.0%} of the weight")
    sys.exit(int(share > .01))
