"""What the kurtosis flagger does to a narrow signal, in the middle one of four channels of 320 kHz."""
import numpy as np

from radio_support.scratch import Scratch, frames_of
from radio_support.textbook import Array

ROUNDS, CHANNELS, WIDTH = 16384, 4, 320e3
SECONDS = np.arange(2 * ROUNDS * 16 * CHANNELS) / CHANNELS / WIDTH


def weight_kept(signal, *options):
    """The share of that channel's weight in the second integration, given the signal at each of SECONDS."""
    lab = Scratch()
    lab.setUp()
    try:
        lab.design("--inputs", 2, "--radius", 0.01, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH,
                   "--integration", ROUNDS, "--flag-kurtosis", 4, *options)
        array = Array(lab.graph)
        output = lab.correlate([frames_of(lab.noise(len(signal)) + signal)] * 2, array.rounds_for(2))
    finally:
        lab.doCleanups()
    return array.read(output, 2)[1, CHANNELS // 2, 0]["weight"] / (16 * ROUNDS)
