"""Narrow channels on long baselines: the fringe turns a long way in each round."""
# Cores: 1
import unittest

import numpy as np
from casacore.tables import taql

from radio_support.scratch import Scratch, attempt, frames_of, tidelock
from radio_support.textbook import Array, voltages

CENTRE, FREQUENCY, BANDWIDTH, CHANNELS, INTEGRATION = (215, -20), 22.235e9, 256e3, 256, 16


class Fringes(Scratch):
    def options(self, metres, integration=INTEGRATION):
        (self.folder / "layout").write_text(f"a 0 0 0\nb {metres} 0 0\n")
        return ("--layout", self.folder / "layout", "--site=-30.7,21.4", "--start", "2020-06-01T20:00:00", "--frequency", FREQUENCY,
                "--bandwidth", BANDWIDTH, "--channels", CHANNELS, "--integration", integration, "--centre={},{}".format(*CENTRE),
                "--dut1=0")

    def advances(self, array, count):
        """For each sample of the far antenna."""
        seconds = np.arange(count) / BANDWIDTH
        knots = np.linspace(0, seconds[-1], 3)
        return np.polyval(np.polyfit(knots, array.advances(*CENTRE, knots)[1], 2), seconds)

    def kept(self, output):
        """The source's share of its flux, in each eighth of the band but the outer two."""
        path = self.export(output, "--plain-weights")
        data = taql(f"select DATA from {path}").getcol("DATA")[3:6, :, 0].reshape(3, 8, -1).mean(axis=2)[:, 1:-1]
        return data[1] / np.sqrt(data[0] * data[2])

    def test_a_real_sky_keeps_its_flux_and_its_phase(self):
        self.design(*self.options(6000))
        array, count = Array(self.graph), 3 * INTEGRATION * 16 * CHANNELS
        early, signal = self.advances(array, count), self.noise(count)
        shifted = np.fft.ifft(np.fft.fft(signal) * np.exp(2j * np.pi * np.fft.fftfreq(count, 1 / BANDWIDTH) * early.mean()))
        kept = self.kept(self.correlate([frames_of(signal), frames_of(shifted * np.exp(2j * np.pi * FREQUENCY * early))], array.rounds_for(2)))
        print("kept", kept.round(3))
        np.testing.assert_allclose(abs(kept), 1, atol=0.01)
        np.testing.assert_allclose(np.angle(kept), 0, atol=0.05)  # That is 0.005 arcseconds.

    def test_the_simulated_fringe_turns_within_a_round_as_astropy_says(self):
        self.design(*self.options(6000))
        sky = self.write_sky([dict(ra_deg=CENTRE[0], dec_deg=CENTRE[1], flux=4)])
        near, far = (voltages(tidelock("sky", self.graph, name, "--sky", sky, "--until", 8)) for name in "ab")
        early = self.advances(Array(self.graph), len(far))
        products = far * np.roll(near, -round(early.mean() * BANDWIDTH)).conj() * np.exp(-2j * np.pi * FREQUENCY * early)
        quarters = products.reshape(8, 4, -1).mean(axis=(0, 2))
        np.testing.assert_allclose(np.angle(quarters / quarters.mean()), 0, atol=0.03)

    def test_a_set_up_is_refused_just_where_it_would_lose_two_percent(self):
        sky = self.write_sky([dict(ra_deg=CENTRE[0], dec_deg=CENTRE[1], flux=3)])
        self.design(*self.options(19000, 256), "--simulate", "--sky", sky)
        kept = abs(self.kept(self.simulate(2)).mean()) * 4 / 3
        print("kept", kept)
        self.assertTrue(0.98 <= kept < 0.99, kept)
        done = attempt("correlator", *self.options(22000))
        self.assertEqual((done.returncode, done.stdout), (2, b""))
        self.assertRegex(done.stderr, r"would lose 2\.\d% of the flux; make them 2000 Hz wide")

    def test_with_very_few_channels_the_worst_baseline_keeps_its_flux_too(self):
        sky = self.write_sky([dict(ra_deg=170, dec_deg=-50, flux=3)])
        for channels in (4, 8, 16):
            self.design("--inputs", 24, "--integration", 4096, "--centre", "170,-50", "--simulate", "--sky", sky, "--channels", channels)
            data = taql(f"select DATA from {self.export(self.simulate(1))} where ANTENNA1 != ANTENNA2").getcol("DATA")
            kept = abs(data[:, channels // 2]) / 3
            print(channels, "channels kept", kept.min(), "to", kept.max())
            np.testing.assert_allclose(kept, 1, atol=0.02)


if __name__ == "__main__":
    unittest.main()
