"""The same 4 KB feeds give many channels, or a zoom: against numpy, and with a narrow line in its place."""
# Cores: 2
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import Scratch, attempt, frames_of, tidelock
from radio_support.textbook import Array, voltages

LINE_HZ = 153_210_100


class Channels(Scratch):
    def check(self, *options, real=False):
        band = ["--real", "--frequency", 129.52e6] if real else []
        self.design("--inputs", 2, "--radius", 100, *band, *options)
        array = Array(self.graph)
        count, rounds = array.integration * 2048, array.rounds_for(1)
        turns = (LINE_HZ - array.shared["frequency"]) / 40.96e6 * np.arange(0, count, 0.5 if real else 1)
        line = np.cos(2 * np.pi * turns).view(complex) if real else np.exp(2j * np.pi * turns)
        signals = [frames_of(self.noise(count) + 60 / np.sqrt(array.channels) * line) for _ in array.names]
        cluster = self.start("--rounds", rounds, "--rate", "max")
        for name, frames in zip(array.names, signals):
            tidelock("feed", "--dir", cluster.dir, name, input=frames.ljust(rounds * 4096, b"\x80"))
        self.assertEqual(cluster.finish()[0], 0)
        output = tidelock("read", "--dir", cluster.dir, "visibilities")

        records = array.read(output, 1)
        sums, weights = array.correlate([voltages(frames, real) for frames in signals], 1)
        array.assert_agrees(records, sums, weights)
        self.assertLess(np.linalg.norm(records["sum"] - sums), 0.01 * np.linalg.norm(sums))

        rows = table(self.export(output, "--plain-weights"), ack=False)
        self.assertIn(f"ant0: {100 - 100 * weights[0, 0, 0] * array.channels / count:.1f}% was missing", self.said)
        band = table(rows.name() + "/SPECTRAL_WINDOW", ack=False)
        frequencies, width = band.getcell("CHAN_FREQ", 0), band.getcell("CHAN_WIDTH", 0)[0]
        self.assertLess(abs(frequencies[abs(rows.getcell("DATA", 1)).argmax()] - LINE_HZ), width / 2)
        return frequencies, width

    def test_4096_channels(self):
        frequencies, width = self.check("--channels", 4096, "--frame", 4096, "--integration", 352, "--engines", 2)
        self.assertEqual((len(frequencies), width), (4096, 10000))

    def test_32768_channels(self):
        frequencies, width = self.check("--channels", 32768, "--integration", 768)
        self.assertEqual((len(frequencies), width), (32768, 1250))

    def test_a_zoom_covers_its_range_with_the_narrowest_channels_that_can(self):
        frequencies, width = self.check("--channels", 256, "--zoom", "153e6,154e6", "--integration", 320, real=True)
        self.assertEqual((len(frequencies), width), (256, 5000))
        self.assertTrue(frequencies[0] <= 153e6 and 154e6 <= frequencies[-1])

    def test_a_zoom_may_have_fewer_channels_than_its_cells_have_rounds(self):
        frequencies, width = self.check("--channels", 64, "--zoom", "153.2e6,153.24e6", "--integration", 1024)
        self.assertEqual((len(frequencies), width), (64, 625))

    def test_bad_requests_are_refused_with_the_reason(self):
        for options, reason in (("--zoom 100e6,140e6", "outside the band, which is from 129520000 to 170480000 Hz"),
                                ("--zoom 154e6,153e6", "lower frequency first"),
                                ("--zoom nan,153e6", "lower frequency first"),
                                ("--channels 65536", "or 32768 channels"),
                                ("--channels 64 --frame 4096", "give 128 or more"),
                                ("--frame 1000", "give a frame of"),
                                ("--channels 32768 --integration 20000", "a multiple of 256 rounds")):
            done = attempt("correlator", "--inputs", 2, *options.split())
            self.assertEqual(done.returncode, 2, options)
            self.assertIn(reason, done.stderr)


if __name__ == "__main__":
    unittest.main()
