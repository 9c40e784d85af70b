#!/usr/bin/python3
"""docs/correlator.md: `--flag-kurtosis 4` "takes out steady carriers and short bursts".

One transmitter raises its power by 6 dB for 5 ms in every 20. In another channel a steady carrier is joined by bursts.
Both pass for spectral lines, for good, and nothing is flagged. With --control the carriers are left alone."""
# Bug: 1500
import sys

import numpy as np

from radio_support.scratch import Scratch, frames_of
from radio_support.textbook import Array

ROUNDS, CHANNELS, WIDTH = 2000, 16, 320e3
spectra = np.arange(2 * ROUNDS * 16 * CHANNELS) / CHANNELS
seconds, more = spectra / WIDTH, "--control" not in sys.argv
envelopes = {3: 5 + 5 * more * (seconds % 0.02 < 0.005),
             7: 5 + 10 * more * (seconds % 0.006 < 0.001) * np.exp(2j * np.pi * 2e4 * seconds)}
sky = sum(each * np.exp(2j * np.pi * (channel - 8) * spectra) for channel, each in envelopes.items())
lab = Scratch()
lab.setUp()
try:
    lab.design("--inputs", 2, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH, "--integration", ROUNDS,
               "--flag-kurtosis", 4)
    array = Array(lab.graph)
    own = array.read(lab.correlate([frames_of(lab.noise(len(sky)) + sky)] * 2, array.rounds_for(2)), 2)[1, :, 0]
finally:
    lab.doCleanups()
kept = own["weight"][list(envelopes)] / (16 * ROUNDS)
print(f"in the second integration, those channels keep {kept} of their weight")
sys.exit(int(kept.max() > 0.5))
