#!/usr/bin/python3
"""The kurtosis flagger should take out six like carriers within 300 Hz. With --control they are three."""
# Bug: 2063
import sys

import numpy as np

from radio_support.flagger import SECONDS, weight_kept

HZ = [0, 83, 190] if "--control" in sys.argv else [0, 31, 83, 139, 190, 293]
kept = weight_kept(7 * sum(np.exp(2j * np.pi * hz * SECONDS + 1j * n * n) for n, hz in enumerate(HZ)))
print(f"their channel keeps {kept:.3f} of its weight")
sys.exit(int(kept > 0.6))
