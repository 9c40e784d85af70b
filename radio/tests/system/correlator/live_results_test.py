"""Each scan has its set while the next is observed, and Python has the same values with their labels."""
# Cores: 2
import hashlib
import subprocess
import sys
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import BUILD, PATIENCE_S, PROGRAM, Scratch, attempt, eventually, tidelock

sys.path.insert(0, str(BUILD / "python"))
from tidelock import BadInput, connect, radio  # noqa: E402

INPUTS = [f"ant{antenna}_{feed}" for antenna in range(3) for feed in "xy"]


class LiveResults(Scratch):
    def feed(self, first, end):
        for name in INPUTS:
            frames = tidelock("sky", self.graph, name, "--from", first, "--until", end)
            tidelock("feed", *self.where, name, "--from", first, input=frames)

    def test_a_scans_set_is_whole_and_free_before_the_next_scan_ends(self):
        (self.folder / "night").write_text("+0 cal 170 -50 calibrator\n+0.4 idle\n+0.6 deep 171 -49\n")
        self.design("--inputs", 3, "--polarisations", 2, "--channels", 16, "--bandwidth", 256e3, "--integration", 200,
                    "--schedule", self.folder / "night")
        run = self.start("--rate", "max", "--rounds", 1500)
        self.where, pattern = ("--dir", run.dir), self.folder / "{scan}-{field}.ms"
        writer = self.enterContext(subprocess.Popen([PROGRAM, "ms", *self.where, "--follow", "--to", pattern]))
        self.addCleanup(writer.kill)
        live = radio.follow(connect(run.dir))

        self.feed(0, 1100)
        eventually((self.folder / "2-deep.ms.partial").exists)
        table(str(self.folder / "1-cal.ms"), readonly=False, lockoptions="permanent", ack=False).close()
        self.assertEqual([next(live).fields[0] for _ in range(3)], ["cal", "cal", "deep"])
        self.feed(1100, 1500)
        self.assertEqual((writer.wait(PATIENCE_S), len(list(live)), run.finish()[0]), (0, 2, 0))

        output = tidelock("read", *self.where, "visibilities")
        sets = [table(str(path), ack=False) for path in sorted(self.folder.glob("*.ms*"))]
        whole, night = table(self.export(output), ack=False), radio.decode(self.graph, output)
        self.assertEqual([rows.nrows() for rows in sets], [12, 18])
        for column, values in dict(DATA=night.data, WEIGHT_SPECTRUM=night.weights, UVW=night.uvw, FLAG=night.flags,
                                   ANTENNA2=np.tile(night.baselines[:, 1], 5),
                                   SCAN_NUMBER=night.scans.repeat(6)).items():
            np.testing.assert_array_equal(np.concatenate([rows.getcol(column) for rows in sets]), whole.getcol(column))
            np.testing.assert_array_equal(values.ravel(), whole.getcol(column).ravel())
        seconds = (night.times - np.datetime64("2027-01-01")) / np.timedelta64(1, "s")
        np.testing.assert_allclose(seconds, whole.getcol("TIME")[::6] - 61406 * 86400, atol=2e-6)
        np.testing.assert_array_equal(night.between("ant2", "ant0")[..., 1], night.data[:, 2, :, 2].conj())
        for rows in sets:
            span = "--from", rows.getkeyword("TIDELOCK_FROM"), "--to", rows.getkeyword("TIDELOCK_TO")
            self.assertEqual(hashlib.sha256(tidelock("read", *self.where, "visibilities", *span)).hexdigest(),
                             rows.getkeyword("TIDELOCK_SHA256"))

        self.assertIn("1-cal.ms exists", attempt("ms", *self.where, "--to", pattern).stderr)
        self.assertEqual(radio.decode(self.graph, b"").data.shape, (0, 6, 16, 4))
        self.assertRaises(BadInput, radio.decode, self.graph, output[4:])
        self.assertRaises(BadInput, radio.decode, self.graph, output + output)


if __name__ == "__main__":
    unittest.main()
