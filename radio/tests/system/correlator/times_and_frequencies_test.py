"""Orders, masks and spans mean times and frequencies, also to a graph with other channels or integrations."""
# Bug: 1236
# Bug: 1237
# Bug: 1238
# Bug: 1239
# Bug: 1243
# Bug: 1380
# Bug: 1381
# Cores: 1
import unittest

import numpy as np

from radio_support.night import BAND, SAMPLES, Night, filterbank, tone
from radio_support.scratch import attempt, tidelock

PAIR = "--inputs", 2, "--radius", 0.01


class TimesAndFrequencies(Night):
    def test_a_cancelled_scan_stays_cancelled_and_a_slew_is_in_no_sum(self):
        plan = self.write("plan", "+0 target 170 -50\n+0.6 other 200 -20\n")
        self.begin(*PAIR, "--integration", 200, "--control", "--schedule", plan, orders="cancel +0.6\nscan +0.8 idle\n")
        self.observe(1600)
        again = self.again("--integration", 384)
        self.assertEqual(list(again.fields), ["target"] * 3)
        whole, last = again.weights[1:, 1].mean(axis=(1, 2))
        self.assertAlmostEqual(last / whole, (800 - 768) / 384, delta=0.002)

    def test_a_mask_keeps_its_frequencies_in_a_replay_and_the_band_and_start_cannot_change(self):
        array = *PAIR, "--integration", 200, "--control"
        self.begin(*array, orders="correct all channels=98-102 gain=0\n")
        self.observe(1400)
        self.design(*BAND, *array, "--channels", 1024)
        tidelock("replay", *self.dusk, "--name", "finer", "--graph", self.graph, "--to", 1400)
        tidelock("replay", *self.where, "--run", "finer", "--name", "same", "--other-code")
        for run in "finer", "same":
            self.assertEqual(list(np.flatnonzero(self.read(run).flags[-1, 1])), list(range(780, 820)))
        for option, value in ("--frequency", 151e6), ("--start", "2027-01-01T00:00:01"):
            self.design(*BAND, *array, option, value)
            done = attempt("replay", *self.dusk, "--name", "other", "--graph", self.graph)
            self.assertEqual(done.returncode, 2)
            self.assertIn("those feeds were recorded with", done.stderr)

    def test_wider_channels_keep_a_masked_transmitter_out_and_share_a_narrow_gain(self):
        gains = self.write("gains", "all 801-803 0\nall 400 0.25\n")
        self.begin(*PAIR, "--integration", 400, "--channels", 1024, "--gains", gains)
        self.observe(1200, 3 * tone(802, 1024, 1200))
        again = self.again("--channels", 128)
        self.assertEqual(list(np.flatnonzero(again.flags[-1, 1])), [100, 101])
        power = again.data[-1, 0, :, 0].real
        self.assertAlmostEqual(power[50] / np.median(power), (7 + 1 / 16) / 8, delta=0.05)

    def test_a_late_start_flags_a_carrier_from_its_first_integration(self):
        self.begin(*PAIR, "--integration", 320, "--channels", 1024, "--flag-kurtosis", 4)
        self.observe(4000, 2 * tone(800, 1024, 4000))
        live, again = self.read("dusk"), self.again("--from", 2880, "--to", 3520)
        self.assertTrue(again.flags[:, 1, 800].all())
        np.testing.assert_array_equal(again.weights, live.weights[9:11])
        np.testing.assert_array_equal(again.data, live.data[9:11])

    def test_a_beam_covers_the_span_that_was_asked_for(self):
        array = *PAIR, "--integration", 400, "--centre=170,-50"
        self.begin(*array)
        burst = np.zeros(1700 * SAMPLES, complex)
        burst[600 * SAMPLES:601 * SAMPLES] = 2 * self.noise(SAMPLES)
        self.observe(1700, burst)
        beam = "--beam", "burst:170,-50"
        self.design(*BAND, *array, *beam)
        for name, end, command in (("long", 900, ("recorrelate", *self.dusk, *beam)),
                                   ("short", 700, ("recorrelate", *self.dusk, *beam)),
                                   ("guest", 900, ("submit", self.graph, *self.where, "--feeds-of", "dusk"))):
            span = "--from", "2027-01-01T00:00:00.5", "--to", f"2027-01-01T00:00:00.{end}"
            tidelock(*command, "--name", name, *span)
            seconds, powers = filterbank(tidelock("beam", *self.where, "--run", name, "burst", "--follow", *span))
            self.assertAlmostEqual(seconds, 0.5, delta=0.001)
            self.assertEqual(len(powers), end - 500)
            self.assertIn(powers.mean(axis=1).argmax(), (100, 101))
            self.assertAlmostEqual(powers[0].mean(), 0.5, delta=0.05)
        for name in "long", "guest":
            tidelock("read", *self.where, "--run", name, "visibilities", "--follow")  # They end after the beam does.
            np.testing.assert_array_equal(self.read(name).times, self.read("dusk").times[2:3])


if __name__ == "__main__":
    unittest.main()
