"""A layout's delays and rates are taken out, in the night and when it is correlated again."""
# Bug: 2740
import unittest

import numpy as np

from radio_support.night import BAND, Night, frames_of, radio, tidelock

ARRAY = "--site=-26.7,116.7", "--start", "2027-01-01T00:00:00", "--dut1", 0, "--centre=200,-40", "--integration", 400
PLACES = "a,0,0,0", "b,30,10,0"
SOURCE = dict(ra_deg=200, dec_deg=-40, flux=1)


class Delays(Night):
    def layout(self, titles="", cells=("", "")):
        rows = [f"name,east_m,north_m,up_m{titles}", *(place + own for place, own in zip(PLACES, cells))]
        return "--layout", self.write("layout.csv", "\n".join(rows) + "\n")

    def test_signals_that_are_late_as_the_layout_says_correlate_in_full(self):
        late = 700.3e-6, 4e-9  # That is more than --spare-delay, and turns the fringe 0.6 times a second.
        samples, rate = 1400 * 2048, 2.048e6
        wave = np.fft.fft(self.noise(samples))
        delayed = np.fft.ifft(wave * np.exp(-2j * np.pi * np.fft.fftfreq(samples, 1 / rate) * late[0]))
        delayed *= np.exp(-2j * np.pi * 150e6 * (late[0] + late[1] * np.arange(samples) / rate))
        self.begin(*ARRAY, "--layout", self.write("two.csv", "name,east_m,north_m,up_m,Delay (µs),rate_ns_s\n"
                                                             "a,0,0,0,0,0\nb,0,0,0,700.3,4\n"))
        for name, signal in ("a", np.fft.ifft(wave)), ("b", delayed):
            tidelock("feed", *self.dusk, name, input=frames_of(signal))
        self.night.wait_for_round(1400)
        for result in self.read("dusk"), self.again("--channels", 256):
            coherence = result.between("a", "b")[1] / np.sqrt(result.between("a", "a") * result.between("b", "b"))[1]
            self.assertAlmostEqual(coherence[8:-8].mean(), 1, delta=0.02)

    def test_a_rehearsal_has_them_in_its_signals(self):
        sky = "--simulate", "--sky", self.write_sky([SOURCE]), "--polarisations", 2
        layout = self.layout(",delay_x_ns,delay_y_ns,rate_ps_s", (",0,-800,0", ",1300,50,900"))
        self.design(*BAND, *ARRAY, *sky, *layout)
        products = radio.decode(self.graph, self.simulate(2)).between("a", "b")[1, 32:-32].mean(axis=0)
        np.testing.assert_allclose(products, [1, 0, 0, 1], atol=0.03)


if __name__ == "__main__":
    unittest.main()
