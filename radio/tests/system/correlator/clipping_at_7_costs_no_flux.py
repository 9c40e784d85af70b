#!/usr/bin/python3
"""docs/correlator.md: clipping of 4 bits is flagged, or else "the flux is made up".

Two digitisers saturate at -7 and +7, and never use code 0. Their level is raised until 1 value in 11 is at those
limits, or in `loud` 1 in 7. The source's flux must rise with the square of the level, or be flagged. With --control
they use code 0."""
# Bug: 2065
# Cases: loud
import struct
import sys

import numpy as np

from support.lab import EPOCH, SECONDS, Lab, design, integrations, need, ok, until

ROUNDS, LENGTH, SAMPLES, CHANNELS, RAISED = 800, 128, 1024, 64, 2.2 if "loud" in sys.argv else 1.9
random = np.random.default_rng(1)
source = random.normal(size=(LENGTH, SAMPLES, 2)) * 0.9
level = np.where(np.arange(ROUNDS) < 2.5 * LENGTH, 1, RAISED)[:, None, None]

with Lab() as c:
    first_slice = design(c.graph, "--inputs", 2, "--radius", 0.001, "--bandwidth", 1000 * SAMPLES,
                         "--channels", CHANNELS, "--integration", LENGTH)
    c.run("--rate", "max")
    for antenna in "ant0", "ant1":
        steps = np.resize(source + random.normal(size=source.shape) * 1.8, (ROUNDS, SAMPLES, 2)) * level
        codes = np.clip(np.rint(steps) + 8, 0 if "--control" in sys.argv else 1, 15).astype(np.uint8)
        frames = (struct.pack("<4I16x", SECONDS, EPOCH << 24 | n, (32 + SAMPLES) // 8, 1 << 31 | 3 << 26)
                  + (each[:, 0] | each[:, 1] << 4).tobytes() for n, each in enumerate(codes))
        ok(c("feed", antenna, "--vdif", input=b"".join(frames)), "feed")
    need(until(lambda: c.saved() >= ROUNDS, 60), "the run did not go on")
    found = integrations(ok(c("read", "visibilities")), first_slice, LENGTH, CHANNELS, 2)
    before, after = (np.sum([found[n][1][channel, 0, 1] for channel in range(CHANNELS)], axis=0) for n in (1, 3))
    kept = abs(after[1] / before[1])
    ratio = abs(after[0] / before[0]) / max(kept, 1e-9) / RAISED ** 2
    print(f"the flux is {ratio:.4f} of the true one, with {kept:.2f} of the weight")
    sys.exit(int(kept > 0.5 and abs(ratio - 1) > 0.015))
