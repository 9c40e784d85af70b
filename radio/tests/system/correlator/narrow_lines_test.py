"""The kurtosis flagger leaves the lines that it is told of, and takes out what resembles them elsewhere."""
# Bug: 1241
# Cores: 1
import unittest

import numpy as np

from radio_support.scratch import Scratch, attempt, frames_of, tidelock
from radio_support.textbook import Array

ROUNDS, CHANNELS, WIDTH = 16384, 16, 320e3
LINES = {1: 1e3, 3: 10e3}
CARRIER, KEYED, MODULATED = 6, 9, 12


class NarrowLines(Scratch):
    def test_lines_keep_their_weight_and_flux(self):
        self.design("--inputs", 2, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH, "--integration", ROUNDS,
                    "--flag-kurtosis", 4, "--keep-line=147.76e6,147.761e6", "--keep-line=148.39e6,148.41e6")
        array, spectra = Array(self.graph), np.arange(ROUNDS * 16 * CHANNELS) / CHANNELS
        hz = np.fft.fftfreq(len(spectra), 1 / (CHANNELS * WIDTH))
        envelopes = {channel: np.fft.ifft(np.fft.fft(self.noise(len(hz))) * (abs(hz) < width / 2))
                     for channel, width in LINES.items()}
        envelopes = {channel: 5 * line / line.std() for channel, line in envelopes.items()}
        envelopes |= {CARRIER: 10, KEYED: 10 * (spectra % 1000 < 800), MODULATED: 10 + 3 * np.sin(spectra / 60)}
        sky = sum(each * np.exp(2j * np.pi * (channel - 8) * spectra) for channel, each in envelopes.items())
        signal = frames_of(self.noise(len(hz)) + sky)
        own = array.read(self.correlate([signal] * 2, array.rounds_for(1)), 1)[0, :, 0]
        where = "--dir", self.folder / "cluster"
        tidelock("recorrelate", *where, "--name", "plain", "--flag-kurtosis", 0)
        plain = array.read(tidelock("read", *where, "--run", "plain", "visibilities"), 1)[0, :, 0]

        kept = own["weight"] / plain["weight"]
        for channel in LINES:
            self.assertGreater(kept[channel], 0.98)
            self.assertAlmostEqual(own["sum"][channel].real / plain["sum"][channel].real / kept[channel], 1, delta=0.01)
        np.testing.assert_array_less(kept[[CARRIER, KEYED, MODULATED]], [0.01, 0.2, 0.01])

    def test_a_late_start_keeps_and_flags_the_same(self):
        self.design("--inputs", 2, "--channels", CHANNELS, "--bandwidth", CHANNELS * WIDTH, "--integration", 1000,
                    "--flag-kurtosis", 4, "--keep-line=149e6,150e6")
        array, noise = Array(self.graph), self.noise(4000 * 16 * CHANNELS)
        bins = np.fft.fftfreq(len(noise)) * CHANNELS
        lines = 60 * np.fft.ifft(np.fft.fft(noise) * (abs(bins - bins.round()) < 100 / WIDTH))
        whole = self.correlate([frames_of(noise + lines)] * 2, array.rounds_for(4))
        where = "--dir", self.folder / "cluster"
        tidelock("recorrelate", *where, "--name", "late", "--from", 3000)
        frame = len(whole) // array.rounds_for(4)
        late = tidelock("read", *where, "--run", "late", "visibilities", "--from", array.rounds_for(3),
                        "--to", array.rounds_for(4))
        np.testing.assert_array_equal(*(np.frombuffer(output[-1000 * frame:], np.uint8).reshape(1000, frame)[:, 72:]
                                        for output in (late, whole)))

    def test_a_line_outside_the_band_or_without_the_flagger_is_refused(self):
        for line, sigmas, words in (("150,151", 4, "in Hz"), ("151e6,150e6", 4, "LOW,HIGH"), ("150e6", 4, "LOW,HIGH"),
                                    ("150e6,151e6", 0, "--flag-kurtosis")):
            done = attempt("correlator", "--inputs", 2, "--flag-kurtosis", sigmas, "--keep-line", line)
            self.assertEqual(done.returncode, 2)
            self.assertIn(words, done.stderr)

    def test_a_graph_that_counts_on_lines_being_found_is_read_but_not_run_without_them(self):
        self.design("--inputs", 2, "--simulate", "--flag-kurtosis", 4)
        self.graph.write_text(self.graph.read_text().replace("keep_lines = []", "line_blocks = 64\nline_stride = 11"))
        tidelock("sky", self.graph, "ant0", "--until", 1)
        done = attempt("reference", self.graph, "--rounds", 10, "--output", "visibilities")
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("--keep-line", done.stderr)


if __name__ == "__main__":
    unittest.main()
