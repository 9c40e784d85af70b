#!/usr/bin/python3
"""docs/correlator.md: the flagger takes out carriers.

Two carriers drift together, as a satellite's and its echo do; so do three or four; and one has a hum. With --control
they keep their frequencies."""
# Bug: 2063
import sys

import numpy as np

from radio_support.scratch import Scratch, frames_of
from radio_support.textbook import Array

ROUNDS, CHANNELS, WIDTH = 4000, 16, 320e3
seconds = np.arange(2 * ROUNDS * 16 * CHANNELS) / CHANNELS / WIDTH
moves = "--control" not in sys.argv


def carriers(hz_per_s, *hz):
    return 5 * sum(np.exp(2j * np.pi * (each + moves * hz_per_s * seconds / 2) * seconds) for each in hz)


hum = np.sin(2 * np.pi * 50 * seconds)
envelopes = {1: carriers(2000, 0, 40), 3: carriers(1000, 0, 100), 5: carriers(500, 0, 100),
             7: carriers(300, 0, 83, 190), 9: 6 * (1 + 0.9 * hum) * np.exp(8j * moves * hum),
             11: carriers(500, 0, 47, 128, 210), 13: carriers(-1500, 0, 31, 139, 257)}
sky = sum(each * np.exp(2j * np.pi * (channel - 8) * WIDTH * seconds) for channel, each in envelopes.items())
lab = Scratch()
lab.setUp()
try:
    lab.design("--inputs", 2, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH, "--integration", ROUNDS,
               "--flag-kurtosis", 4)
    array = Array(lab.graph)
    output = lab.correlate([frames_of(lab.noise(len(sky)) + sky)] * 2, array.rounds_for(2))
finally:
    lab.doCleanups()
kept = array.read(output, 2)[1, :, 0]["weight"][list(envelopes)] / (16 * ROUNDS)
print(f"those channels keep {kept.round(2)} of their weight")
sys.exit(int(kept.max() > 0.6))
