#!/usr/bin/python3
"""The flagger keeps the lines that it is told of, but not a few carriers as close together, nor one that is keyed at
random or swept. A late start decides as the night did."""
# Bug: 1392
import sys

import numpy as np

from radio_support.scratch import Scratch, frames_of, tidelock
from radio_support.textbook import Array

ROUNDS, CHANNELS, WIDTH = 4000, 16, 320e3
seconds = np.arange(2 * ROUNDS * 16 * CHANNELS) / CHANNELS / WIDTH
lab = Scratch()
lab.setUp()


def line(width):
    wave = np.fft.ifft(lab.noise(len(seconds)) * (abs(np.fft.fftfreq(len(seconds), seconds[1])) < width / 2))
    return 6 * wave / wave.std()


def tones(*hz):
    return 3.5 * sum(np.exp(2j * np.pi * each * seconds) for each in hz)


try:
    envelopes = {1: line(300), 3: line(600), 5: tones(0, 83, 190), 7: tones(0, 47, 128, 210),
                 9: 8 * (lab.random.random(100) < 0.7)[(seconds * 200).astype(int)],
                 11: 8 * np.exp(20j * np.sin(60 * seconds)), 13: line(80), 15: line(100)}
    sky = sum(each * np.exp(2j * np.pi * (channel - 8) * WIDTH * seconds) for channel, each in envelopes.items())
    lab.design("--inputs", 2, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH, "--integration", ROUNDS,
               "--flag-kurtosis", 4, "--keep-line", "147.76e6,148.4e6")
    array, where = Array(lab.graph), ("--dir", lab.folder / "cluster")
    whole = lab.correlate([frames_of(lab.noise(len(sky)) + sky)] * 2, array.rounds_for(2))
    tidelock("recorrelate", *where, "--name", "late", "--from", ROUNDS)
    late = tidelock("read", *where, "--run", "late", "visibilities", "--from", array.rounds_for(1),
                    "--to", array.rounds_for(2))
finally:
    lab.doCleanups()
kept = array.read(whole, 2)[1, :, 0]["weight"][list(envelopes)] / (16 * ROUNDS)
is_same = np.array_equal(*(np.frombuffer(each[-len(late):], np.uint8).reshape(ROUNDS, -1)[:, 72:]
                           for each in (late, whole)))
print(f"those channels keep {kept.round(2)} of their weight; a late start is the same: {is_same}")
sys.exit(int(kept[:2].min() < 0.98 or kept[2:6].max() > 0.5 or not is_same))
