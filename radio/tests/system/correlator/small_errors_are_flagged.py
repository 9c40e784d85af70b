#!/usr/bin/python3
"""Output is right or flagged.

With no case, two digitisers clip 1 value in 100, and the source's flux is compared with that at half the level.
In `onset` a carrier comes on, and the kurtosis flagger should leave none of it."""
# Bug: 1386
# Cases: onset
import sys

import numpy as np

from radio_support.night import SAMPLES, Night, tone
from radio_support.scratch import frames_of, tidelock

ROUNDS = 400
night = Night()
night.setUp()
try:
    night.begin("--inputs", 2, "--radius", 0.01, "--integration", 80,
                "--flag-kurtosis", 4 if "onset" in sys.argv else 0, "--gains", night.write("gains", "all 0-127 0.25"))
    source, later = night.noise(ROUNDS * SAMPLES) / 2, np.arange(ROUNDS * SAMPLES) >= 200 * SAMPLES
    for antenna in "ant0", "ant1":
        voltages = night.noise(ROUNDS * SAMPLES) + source
        if "onset" in sys.argv:
            voltages += 4 * tone(80, 128, ROUNDS) * later
        else:
            voltages *= 1.95 * (1 + later)
        tidelock("feed", *night.dusk, antenna, input=frames_of(voltages))
    night.night.wait_for_round(ROUNDS + 90)
    seen = night.read("dusk")
finally:
    night.doCleanups()
flux, weights = seen.data[:, 1, :, 0].real, seen.weights[:, 1, :, 0]
if "onset" in sys.argv:
    ratio, allowed = flux[2, 80] / flux[2].mean(), 0.5
else:
    ratio, allowed = flux[3].mean() / flux[1].mean() / 4, 0.01
print(f"the flux is {ratio:.3f} of the true one")
sys.exit(int(abs(ratio - 1) > allowed and weights[3].any()))
