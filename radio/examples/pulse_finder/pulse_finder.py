"""Finds a dispersed pulse in the summed power of all inputs. It is an array stage, for a correlator with one engine."""
import numpy as np

import tidelock

DISPERSION = 4.148808e15  # In s Hz^2, for a measure of 1 pc/cm^3.
SPECTRA = 16  # In a round.


@tidelock.stage("pulse_finder", inputs=np.int8, ports=np.float32)
class PulseFinder:
    """Gives, first in each frame, the sigmas of a pulse that has just left the foot of the band."""

    def __init__(self, sizes: object, channels: int, frequency: float, bandwidth: float, dm: float = 10.0) -> None:
        hz = frequency + (np.arange(channels) / channels - 0.5) * bandwidth
        round_s = SPECTRA * channels / bandwidth
        self._ages = np.rint(DISPERSION * dm * (hz[0] ** -2 - hz ** -2) / round_s).astype(int)
        self.powers = np.zeros((self._ages.max() + 1, channels))  # A ring of the last rounds.
        self.usual = np.zeros(channels)
        self.seen = 0

    def step(self, round: int, inputs: tuple[np.ndarray, ...], ports: tuple[np.ndarray, ...]) -> None:
        parts = inputs[0].reshape(len(self.usual), -1).astype(np.int32)
        if (parts == -128).any() or not parts.any():  # Flagged or saturated, or the links have yet to fill.
            self.powers[round % len(self.powers)] = 0
            return
        power = (parts * parts).sum(axis=1)
        self.seen += 1
        self.usual += (power - self.usual) / min(self.seen, 1000)
        sigmas = (power / np.maximum(self.usual, 1) - 1) * np.sqrt(parts.shape[1] / 2)
        self.powers[round % len(self.powers)] = sigmas
        swept = self.powers[(round - self._ages) % len(self.powers), np.arange(len(sigmas))]
        ports[0][0] = swept.sum() / np.sqrt(len(swept))
