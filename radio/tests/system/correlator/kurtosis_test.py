"""The flagger takes out a carrier and a burst, and leaves noise, even that of a strong spectral line."""
# Cores: 1
import unittest

import numpy as np

from radio_support.scratch import Scratch, frames_of, tidelock
from radio_support.textbook import Array, voltages

CARRIER, BURST, LINE = 6, 16, 26


class Kurtosis(Scratch):
    def test_it_flags_what_the_estimator_says_and_little_else(self):
        self.design("--inputs", 2, "--channels", 32, "--integration", 4000, "--flag-kurtosis", 4)
        array, samples = Array(self.graph), np.arange(4000 * 512)

        def tone(channel):
            return np.exp(2j * np.pi * (channel - 16) / 32 * samples)
        band = np.abs(np.fft.fftfreq(len(samples))) < 1 / 32
        line = 1.5 * np.fft.ifft(np.fft.fft(self.noise(len(samples))) * band) * tone(LINE)
        bursts = 12 * np.exp(-((samples % 51200 - 20000) / 200) ** 2) * tone(BURST)
        signals = [frames_of(self.noise(len(samples)) + extra) for extra in (12 * tone(CARRIER) + bursts + line, 0)]
        own = array.read(self.correlate(signals, array.rounds_for(1)), 1)[0, :, ::2]

        kept = own["weight"] / 64000
        self.assertLess(kept[CARRIER, 0], 0.01)
        self.assertAlmostEqual(kept[BURST, 0], 0.83, delta=0.02)
        self.assertAlmostEqual(own["sum"][BURST, 0].real / own["weight"][BURST, 0] / (2 * 11.3 ** 2), 1, delta=0.02)
        self.assertGreater(kept[LINE, 0], 0.99)
        self.assertGreater(kept[:, 1].mean(), 0.998)

        # Beyond doubt either way, with the estimator of Nita and Gary on the float64 spectra of the last 16 cells.
        advances = np.full(4000, array.advances(*array.centre, 0)[0])
        power = np.abs(array.spectra(voltages(signals[0]), advances, lambda r: (1, 0))) ** 2
        first, second = (np.lib.stride_tricks.sliding_window_view(values, 256, axis=0)[::16].mean(axis=2)
                         for values in (np.nan_to_num(power), np.nan_to_num(power ** 2)))
        estimate = 257 / 255 * (second / first ** 2 - 1)
        surely, perhaps = (((estimate < low) | (estimate > high)).mean(axis=0) for low, high in ((.6, 1.8), (.75, 1.6)))
        np.testing.assert_array_less(surely - 0.005, 1 - kept[:, 0])
        np.testing.assert_array_less(1 - kept[:, 0], perhaps + 0.005)
        print(f"of plain noise it flags {1 - kept[:, 1].mean() / kept[:, 1].max():.3%}")

    def test_it_and_the_beams_survive_a_restore_and_any_grouping_of_rounds(self):
        self.design("--inputs", 3, "--simulate", "--channels", 32, "--frame", 256, "--integration", 64, "--engines", 16,
                    "--flag-kurtosis", 2, "--centre=170,-50", "--beam", "b:171,-50")
        self.assertIn(b"deterministic", tidelock("verify-stage", self.graph))


if __name__ == "__main__":
    unittest.main()
