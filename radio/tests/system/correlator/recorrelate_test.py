"""A run's voltages, correlated again: with other channels, antennas, centres and orders."""
# Cores: 2
import itertools
import sys
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import BUILD, Scratch, attempt, eventually, tidelock
from radio_support.textbook import Array, voltages

sys.path.insert(0, str(BUILD / "python"))
from tidelock import connect, radio  # noqa: E402

ARRAY = "--inputs 3 --centre=170,-50 --bandwidth 2.048e6".split()  # A round lasts 1 ms.
ROUNDS = 2400
CENTRES = (170.5, -49.8), (169, -50.5)


class Recorrelate(Scratch):
    def record(self, *options, orders="", run_options=()):
        self.design(*ARRAY, "--integration", 200, *options)
        sky = self.write_sky([dict(ra_deg=ra, dec_deg=dec, flux=0.3) for ra, dec in CENTRES])
        run = self.start("--name", "dusk", "--rate", "max", "--checkpoint-every", 300, *run_options)
        self.where, self.cluster = ("--dir", run.dir), connect(run.dir)
        if orders:
            tidelock("operate", *self.where, input=orders.encode())
        self.signals = [tidelock("sky", self.graph, f"ant{i}", "--sky", sky, "--until", ROUNDS) for i in range(3)]
        for i, frames in enumerate(self.signals):
            tidelock("feed", *self.where, f"ant{i}", input=frames)
        run.wait_for_round(ROUNDS)

    def again(self, *span, **options):
        return [radio.read(self.cluster, run=name, plain_weights=True)
                for name in radio.recorrelate(self.cluster, *span, **options)]

    def test_a_span_at_two_centres_and_4096_channels_is_what_numpy_gives(self):
        self.record()
        results = self.again("2027-01-01T00:00:00.5", "2027-01-01T00:00:01.2", channels=4096, integration="0.33s",
                             centres=CENTRES, name="fine")
        for number, (centre, result) in enumerate(zip(CENTRES, results), 1):
            self.design(*ARRAY, "--channels", 4096, "--frame", 4096, "--integration", 320)
            array = Array(self.graph)
            array.centre = centre
            sums, weights = array.correlate([voltages(frames) for frames in self.signals], 4)
            expected = (sums / weights / 512).conj()[2:, :, np.lexsort((array.second, array.first))].swapaxes(1, 2)
            self.assertEqual(result.data.shape, (2, 6, 4096, 1))
            self.assertLess(np.linalg.norm(result.data[..., 0] - expected), 0.01 * np.linalg.norm(expected))
            np.testing.assert_array_equal(result.centres, [centre] * 2)
            self.assertTrue(self.cluster.audit(run=f"fine-{number}"))
        tidelock("ms", *self.where, "--run", "fine-2", "--to", self.folder / "fine.ms", "--plain-weights")
        np.testing.assert_array_equal(table(str(self.folder / "fine.ms"), ack=False).getcol("DATA").ravel(),
                                      results[1].data.ravel())

    def test_some_antennas_keep_their_own_orders_and_gains_at_any_resolution(self):
        (self.folder / "gains").write_text("ant2 70 0\nant0 60-80 0\n")
        self.record("--control", "--gains", self.folder / "gains",
                    orders="correct ant1 phase=90\ncorrect ant1 channels=66 gain=0\ncorrect ant0 gain=0\n")
        night = radio.read(self.cluster)
        (pair,) = self.again(1200, 1600, antennas=["ant2", "ant1"])
        self.assertEqual(pair.antennas, ["ant1", "ant2"])
        np.testing.assert_array_equal(pair.times, night.times[6:8])
        np.testing.assert_array_equal(pair.between("ant1", "ant2"), night.between("ant1", "ant2")[6:8])

        (plain,) = self.again(1200, 1600, antennas=["ant1", "ant2"], no_orders=True)
        turn = (pair.between("ant1", "ant2") * plain.between("ant2", "ant1")).sum()
        self.assertAlmostEqual(np.angle(turn, deg=True), 90, delta=0.1)

        (zoom,) = self.again(1200, antennas=["ant1", "ant2"], zoom=(150e6, 150.128e6), channels=64)
        self.assertEqual(len(zoom.times), 5)
        coarse = np.floor((zoom.frequencies - 150e6) / 16e3 + 64.5)
        np.testing.assert_array_equal(zoom.flags[0, 1, :, 0], np.isin(coarse, (66, 70)))

    def test_bad_requests_get_the_reason_and_leave_no_run(self):
        def is_trimmed():
            first = next(starts)  # Trimming waits for a checkpoint, and that for more input.
            for i in range(3):
                tidelock("feed", *self.where, f"ant{i}", "--from", first, input=bytes(500 * 4096))
            return attempt("read", *self.where, "--feed", "ant0", "--from", 500, "--to", 501).returncode
        self.record(run_options=("--retain", 600))
        starts = itertools.count(ROUNDS, 500)
        eventually(is_trimmed)
        for options, reason in (("--from 200 --to 400", "trimmed"), ("--from 2000 --to 9000000", "input only up to"),
                                ("--from 2001 --to 2100", "no integration begins"),
                                ("--zoom 100e6,150e6", "outside the band"), ("--channels 64", "give 128 or more"),
                                ("--antennas ant0,ant7", "ant7"), ("--antennas ant0", "from 2 to"),
                                ("--centre 170,-50 --centre 170,89", "never rises"), ("--centre 170", "RA,DEC")):
            done = attempt("recorrelate", *self.where, *options.split())
            self.assertEqual(done.returncode, 2, options)
            self.assertIn(reason, done.stderr)
        self.assertEqual(len(self.cluster.runs()), 1)


if __name__ == "__main__":
    unittest.main()
