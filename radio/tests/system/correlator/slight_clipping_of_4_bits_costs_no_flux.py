#!/usr/bin/python3
"""Two digitisers of 4 bits have their level raised until 1 value in 18 has an outermost code, which is too few to be
flagged. The source's flux must rise with the square of the level."""
# Bug: 1386
# Cases: symmetric, lower
import struct
import sys

import numpy as np

from radio_support.night import SAMPLES, Night
from radio_support.scratch import tidelock
from support.lab import EPOCH, SECONDS, START

ROUNDS, RAISED = 400, 1.6
OPTIONS = ["--symmetric"] * ("symmetric" in sys.argv) + ["--sideband", "lower"] * ("lower" in sys.argv)
night = Night()
night.setUp()
try:
    night.begin("--inputs", 2, "--radius", 0.01, "--integration", 80, "--start", START)
    source, later = night.noise(ROUNDS * SAMPLES) / 2, np.arange(ROUNDS * SAMPLES) >= 200 * SAMPLES
    for antenna in "ant0", "ant1":
        steps = np.resize((night.noise(ROUNDS * SAMPLES) + source)[:160 * SAMPLES], len(source)) * 0.18
        steps = (steps * np.where(later, RAISED, 1)).view(float) + (8 if "symmetric" in sys.argv else 8.5)
        codes = np.clip(np.floor(steps), 0, 15).astype(np.uint8).reshape(ROUNDS, SAMPLES, 2)
        frames = (struct.pack("<4I16x", SECONDS, EPOCH << 24 | n, (32 + SAMPLES) // 8, 1 << 31 | 3 << 26)
                  + (each[:, 0] | each[:, 1] << 4).tobytes() for n, each in enumerate(codes))
        tidelock("feed", *night.dusk, antenna, "--vdif", *OPTIONS, input=b"".join(frames))
    night.night.wait_for_round(ROUNDS + 90)
    seen = night.read("dusk")
finally:
    night.doCleanups()
flux = seen.data[:, 1, :, 0].real
ratio = flux[3].mean() / flux[1].mean() / RAISED ** 2
print(f"the flux is {ratio:.4f} of the true one")
sys.exit(int(abs(ratio - 1) > 0.005))
