#!/usr/bin/python3
"""The weighted mean of very short integrations should be their plain mean."""
# Bug: 1393
# Open: always
import sys

import numpy as np

from radio_support.night import SAMPLES, Night

ROUNDS = 400
night = Night()
night.setUp()
try:
    night.begin("--inputs", 2, "--radius", 0.01, "--integration", 8, "--gains", night.write("gains", "all 0-127 0.25"))
    night.observe(ROUNDS, night.noise(ROUNDS * SAMPLES) / 2)
    night.night.wait_for_round(ROUNDS + 90)
    seen = night.read("dusk")
finally:
    night.doCleanups()
flux, weights = seen.data[1:, 1, :, 0].real, seen.weights[1:, 1, :, 0]
ratio = np.average(flux, weights=weights) / flux.mean()
print(f"the flux is {ratio:.3f} of the true one")
sys.exit(int(abs(ratio - 1) > 0.005))
