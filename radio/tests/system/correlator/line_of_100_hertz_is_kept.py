#!/usr/bin/python3
"""The kurtosis flagger should leave a line of 100 Hz, in a channel of 320 kHz. With --control it is 300 Hz wide."""
# Bug: 1392
# Open: always
import sys

import numpy as np

from radio_support.flagger import SECONDS, weight_kept

hz = np.fft.fftfreq(len(SECONDS), SECONDS[1])
noise = np.random.default_rng(1).normal(size=2 * len(hz)).view(complex)
line = np.fft.ifft(noise * (abs(hz) < (150 if "--control" in sys.argv else 50)))
kept = weight_kept(12 * line / line.std())
print(f"its channel keeps {kept:.3f} of its weight")
sys.exit(int(kept < 0.98))
