#!/usr/bin/env python3
"""A wrong answer, which the fix of 256 misses. C5: saturated samples are left out of the sums and of the weights; with 4 bits, what has "well over 1 value in 16"
in an outermost code is flagged.

As in 256, but the recording has 512 channels in each frame of 4,096 bytes, as a station's polyphase filter gives them, and one channel is fed. A transmitter makes
its digitiser clip one value in four. The source loses a fifth of its flux, nearly at full weight. With VDIF_CHANNELS=1 the same samples are all flagged.

Cause: VdifDecoder::is_overloaded (radio/vdif/vdif_decoder.cpp) judges each frame alone, by the values of the one channel, with a margin of 3 sqrt(n / 16) + 4.
Of 16 values, over half must be clipped; of 4 or fewer, no number is enough."""
# Bug: 726
import cmath, sys
sys.dont_write_bytecode = True
from support.lab import *

CHANNELS, LENGTH, RATE, WIDTH = 32, 32, 65536, int(os.environ.get("VDIF_CHANNELS", 512))
SAMPLES = 4096 // WIDTH  # Of one channel, in each VDIF frame.
TOTAL, chance = 4 * LENGTH * 16 * CHANNELS // SAMPLES * SAMPLES + SAMPLES, random.Random(1)
noise = lambda: complex(chance.gauss(0, 1.9), chance.gauss(0, 1.9))  # Two of these make the usual 2.7 steps.
source = [noise() for _ in range(TOTAL)]
with Lab() as c:
    (c.root / "layout").write_text("a 0 0 0\nb 0 0 0\n")
    first_slice = design(c.graph, "--layout", c.root / "layout", "--dut1=0", "--bandwidth", RATE, "--channels", CHANNELS, "--integration", LENGTH, "--spare-delay", 0)
    rounds = first_slice + 4 * LENGTH; c.run("--rate", "max")
    for name in "ab":
        tone = lambda n: 7 * cmath.exp(2j * cmath.pi * .0157 * n) if name == "b" and n >= 2 * LENGTH * 16 * CHANNELS else 0
        code = lambda part: min(15, max(0, round(part) + 8))
        data = bytes(code(v.real) | code(v.imag) << 4 for n, wave in enumerate(source) for v in [wave + noise() + tone(n)])
        frames = (struct.pack("<8I", SECONDS + at // RATE, EPOCH << 24 | at % RATE // SAMPLES, WIDTH.bit_length() - 1 << 24 | (32 + 4096) // 8, 1 << 31 | 3 << 26, 0, 0, 0, 0)
                  + b"".join(data[n:n + 1] * WIDTH for n in range(at, at + SAMPLES)) for at in range(0, TOTAL, SAMPLES))
        ok(c("feed", name, "--vdif", "--until", rounds, input=b"".join(frames)), "feed")
    need(until(lambda: c.saved() >= rounds), "not saved")
    found = integrations(ok(c("read", "visibilities", "--to", rounds), "read"), first_slice, LENGTH, CHANNELS, 2)
    far = [*range(2, 10), *range(23, 30)]
    (before, _), (after, weight) = ((sum(found[n][1][k, 0, 1][0].real for k in far), sum(found[n][1][k, 0, 1][1] for k in far)) for n in (1, 3))
    share, whole = weight / (len(far) * 16 * LENGTH), data[-10000:]
    clipped = sum((byte & 15 in (0, 15)) + (byte >> 4 in (0, 15)) for byte in whole) / 20000
    print(f"with {clipped:.0%} of the values clipped, the source has {after / before / (share or 1):.2f} of its flux, at {share:.0%} of the weight")
    sys.exit(int(share > .01))
