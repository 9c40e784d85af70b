#!/usr/bin/python3
"""The kurtosis flagger leaves a line that it is told of, however narrow: here 7, 100 and 200 Hz, in a channel of
320 kHz. One that it is not told of is flagged as a carrier is."""
# Bug: 1392
import sys

import numpy as np

from radio_support.flagger import SECONDS, weight_kept

hz = np.fft.fftfreq(len(SECONDS), SECONDS[1])
noise = np.random.default_rng(1).normal(size=2 * len(hz)).view(complex)
kept = []
for width, told in (7, "150e6,150e6"), (100, "150e6,150.001e6"), (200, "149.99e6,150.01e6"), (100, "149.4e6,149.4e6"):
    line = np.fft.ifft(noise * (abs(hz) < width / 2))
    kept.append(weight_kept(12 * line / line.std(), "--keep-line", told))
print(f"their channel keeps {np.round(kept, 3)} of its weight")
sys.exit(int(min(kept[:3]) < 1 or kept[3] > 0.6))
