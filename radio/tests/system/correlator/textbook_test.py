"""The correlator is right, and not only repeatable: against numpy, against theory, and through WSClean."""
# Cores: 1
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import Scratch, tidelock
from radio_support.textbook import LIGHT_SPEED, Array, voltages

CENTRE = (170, -50)
SOURCES = [(170.5, -49.8, 0.3), (168.7, -50.7, 0.15), (171.1, -51.2, 0.06), (169.2, -48.9, 0.1)]


class Simulated(Scratch):
    def observe(self, sources, options, integrations):
        self.sky = self.write_sky([dict(zip(("ra_deg", "dec_deg", "flux"), source)) for source in sources])
        self.design("--simulate", "--sky", self.sky, "--centre", "{},{}".format(*CENTRE), *options.split())
        self.array, self.output = Array(self.graph), self.simulate(integrations)
        return self.array.read(self.output, integrations)

    def test_visibilities_are_those_of_a_float64_correlator(self):
        for options in ("--inputs 6 --integration 64",
                        "--inputs 19 --channels 16 --taps 8 --engines 4 --integration 128"):
            records = self.observe(SOURCES, options, 2)
            signals = [voltages(tidelock("sky", self.graph, f"ant{index}", "--sky", self.sky, "--until", 256))
                       for index in range(len(self.array.antennas))]
            self.array.assert_agrees(records, *self.array.correlate(signals, 2))

    def test_fringes_turn_with_the_earth_as_theory_says(self):
        # A narrow band makes rounds long: in these 16 s the centre's fringes turn several times.
        options = "--inputs 5 --radius 2000 --frequency 1.4e9 --bandwidth 32768 --channels 4 --integration 512"
        records = self.observe(SOURCES[:2], options, 16)
        self.assert_follows_theory(records, SOURCES[:2])

    def test_fringes_cross_the_band_as_theory_says(self):
        self.assert_follows_theory(self.observe(SOURCES, "--inputs 7 --integration 2048", 1), SOURCES)

    def assert_follows_theory(self, records, sources):
        array = self.array
        channels = np.abs(array.baseband) <= 3 / 8 * array.shared["bandwidth"]
        frequencies = array.shared["frequency"] + array.baseband[channels, None]
        for n, integration in enumerate(records[:, channels]):
            seconds = (n + 0.5) * array.integration * array.round_seconds
            expected = 1.0 * (array.first == array.second)
            for ra, dec, flux in sources:
                extra = array.advances(ra, dec, seconds) - array.advances(*CENTRE, seconds)
                fringes = np.exp(2j * np.pi * frequencies * (extra[array.second] - extra[array.first]))
                expected = expected + flux * fringes
            measured = integration["sum"] / integration["weight"] / (2 * 16 ** 2)
            radiometer = (1 + sum(flux for _, _, flux in sources)) / np.sqrt(integration["weight"].mean())
            self.assertLess(np.sqrt(np.mean(np.abs(measured - expected) ** 2)), 1.5 * radiometer)

    def test_wsclean_finds_each_source_within_a_pixel_and_five_percent(self):
        self.observe(SOURCES, "--inputs 24 --channels 64 --integration 256", 3)
        self.wsclean(self.export(self.output, "--flag-edges", 8), "-scale", "0.5amin")
        (image, pixel_of), peaks = self.image("sky-image.fits"), []
        for ra, dec, flux in sorted(SOURCES, key=lambda source: -source[2]):
            y, x = np.unravel_index(image.argmax(), image.shape)
            true_x, true_y = pixel_of(ra, dec)
            print(f"flux {flux}: {image[y, x]:.4f}, {np.hypot(x - true_x, y - true_y):.2f} pixels off")
            self.assertLess(np.hypot(x - true_x, y - true_y), 1)
            peaks.append(image[y, x] / flux)
            image[y - 25:y + 25, x - 25:x + 25] = 0
        self.assertLess(max(peaks) / min(peaks), 1.05)
        np.testing.assert_allclose(peaks, 1, atol=0.05)
        self.assertLess(image.max(), 0.006, "a source that is not in the sky")

    def test_a_measurement_set_has_the_weights_times_and_places_of_the_observation(self):
        records = self.observe(SOURCES, "--inputs 3 --integration 32 --spare-delay 80000", 3)
        rows = table(self.export(self.output), ack=False)
        antennas = table(rows.name() + "/ANTENNA", ack=False)
        first, second = rows.getcol("ANTENNA1"), rows.getcol("ANTENNA2")
        weights = records["weight"][np.arange(18) // 6, :, second * (second + 1) // 2 + first] / 512
        self.assertTrue(weights[0, 0] == 0 < weights[6, 0] < weights[12, 0] == 1)
        exposures = weights * rows.getcol("INTERVAL")[:, None]
        np.testing.assert_allclose(rows.getcol("EXPOSURE"), exposures[:, 0], rtol=1e-12)
        powers = rows.getcol("DATA")[first == second, :, 0].real.reshape(3, 3, -1)
        both = powers[np.arange(18) // 6, first] * powers[np.arange(18) // 6, second]
        widths = table(rows.name() + "/SPECTRAL_WINDOW", ack=False).getcell("EFFECTIVE_BW", 0)
        np.testing.assert_allclose(rows.getcol("WEIGHT_SPECTRUM")[:, :, 0] * both,
                                   np.where(first == second, 1, 2)[:, None] * widths * exposures, rtol=1e-6)
        np.testing.assert_array_equal(rows.getcol("FLAG")[:, :, 0], weights == 0)
        middles = (np.arange(18) // 6 + 0.5) * 32 * 50e-6 - 80000 / 40.96e6
        np.testing.assert_allclose(rows.getcol("TIME"), 61406 * 86400 + middles, rtol=0, atol=1e-4)
        places, advances = antennas.getcol("POSITION"), self.array.advances(*CENTRE, 0)
        np.testing.assert_allclose(rows.getcol("UVW")[:, 2], LIGHT_SPEED * (advances[first] - advances[second]),
                                   atol=1e-4)
        np.testing.assert_allclose(np.linalg.norm(rows.getcol("UVW"), axis=1),
                                   np.linalg.norm(places[second] - places[first], axis=1), atol=1e-6)
        np.testing.assert_allclose(places[0], [-2562000, 5094000, -2848600], atol=1000)


if __name__ == "__main__":
    unittest.main()
