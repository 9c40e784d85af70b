#!/usr/bin/python3
"""The kurtosis flagger leaves a line of 200 Hz, in a channel of 320 kHz."""
# Bug: 1392
import sys

import numpy as np

from radio_support.scratch import Scratch, frames_of
from radio_support.textbook import Array

ROUNDS, CHANNELS, WIDTH = 16384, 4, 320e3
lab = Scratch()
lab.setUp()
try:
    lab.design("--inputs", 2, "--radius", 0.01, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH,
               "--integration", ROUNDS, "--flag-kurtosis", 4)
    hz = np.fft.fftfreq(2 * ROUNDS * 16 * CHANNELS, 1 / (CHANNELS * WIDTH))
    line = np.fft.ifft(lab.noise(len(hz)) * (abs(hz) < 100))
    array, signal = Array(lab.graph), frames_of(lab.noise(len(hz)) + 12 * line / line.std())
    own = array.read(lab.correlate([signal] * 2, array.rounds_for(2)), 2)[1, :, 0]
finally:
    lab.doCleanups()
kept = own["weight"][CHANNELS // 2] / (16 * ROUNDS)
print(f"in the second integration, its channel keeps {kept:.3f} of its weight")
sys.exit(int(kept < 0.98))
