"""Finds a dispersed pulse in a beam, and asks for its voltages: `correlator --trigger pulse_finder@BEAM:dm=10`."""
import numpy as np

import tidelock

DISPERSION = 4.148808e15  # In s Hz^2, for a measure of 1 pc/cm^3.
SETTLING = 100  # Rounds, before the usual power is known.


@tidelock.stage("pulse_finder", inputs=np.float32, ports=np.float32)
class PulseFinder:
    """Its event comes as the pulse leaves the foot of the band."""

    def __init__(self, sizes: object, frequencies: tuple[float, ...], round_s: float, dm: float = 10.0,
                 sigmas: float = 8.0) -> None:
        hz = np.array(frequencies)
        ages_s = DISPERSION * dm * (1 / (hz[0] * hz[0]) - 1 / (hz * hz))
        self._ages = np.rint(ages_s / round_s).astype(int)
        self._sweep_s, self._dm, self._sigmas = ages_s.max(), dm, sigmas
        self.excess = np.zeros((self._ages.max() + 1, len(hz)), np.int64)  # A ring of the last rounds, in thousandths.
        self.usual = np.zeros(len(hz))
        self.variance = 0.0  # Of a sum over the channels.
        self.seen = 0

    def step(self, round: int, inputs: tuple[np.ndarray, ...], ports: tuple[np.ndarray, ...]) -> None:
        power = abs(inputs[0].reshape(len(self.usual), -1)[:, 0])  # Its sign is turned if it was saturated.
        now = self.excess[round % len(self.excess)]
        if not power.all():  # Flagged, or the links have yet to fill.
            now[:] = 0
            return
        self.seen += 1
        self.usual += (power - self.usual) / min(self.seen, 1000)
        now[:] = 1000 * (power / self.usual - 1)  # Whole numbers add up to the same bits on any processor.
        self.variance += (int((now * now).sum()) - self.variance) / min(self.seen, 1000)
        swept = self.excess[(round - self._ages) % len(self.excess), np.arange(len(now))].sum()
        if self.seen > SETTLING and swept > self._sigmas * np.sqrt(self.variance):
            ports[0][:] = self._sweep_s + 0.01, 0.01, swept / np.sqrt(self.variance), self._dm  # Before, after, notes.
