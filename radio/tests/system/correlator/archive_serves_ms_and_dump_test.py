"""`ms` and `dump` make the same of an archive as of the cluster that it came from."""
# Cores: 1
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import Scratch, attempt, frames_of, tidelock

ROUNDS = 1000


class FromAnArchive(Scratch):
    def test_the_sets_and_the_voltages_are_the_clusters(self):
        self.design("--inputs", 2, "--channels", 8, "--bandwidth", 64000, "--integration", 64)
        self.correlate([frames_of(self.noise(ROUNDS * 128)) for _ in range(2)], ROUNDS)
        cluster = "--dir", self.folder / "cluster"
        whole, outputs = self.folder / "whole", self.folder / "outputs"
        tidelock("export", whole, *cluster)
        tidelock("export", outputs, *cluster, "--only-outputs")

        def visibilities(*source):
            tidelock("ms", *source, "--to", path := self.new_set())
            with table(path, ack=False) as rows:
                return rows.getcol("TIME"), rows.getcol("DATA")
        expected = visibilities(*cluster)
        self.assertGreater(len(expected[0]), 9)
        for archive in whole, outputs:
            np.testing.assert_equal(visibilities("--archive", archive), expected)

        def voltages(name, *source):
            tidelock("dump", self.folder / name, *source, "--from", 100, "--to", 700)
            return {file.name: file.read_bytes() for file in (self.folder / name).iterdir()}
        self.assertEqual(voltages("archived", "--archive", whole), voltages("live", *cluster))
        for archive, end, why in (outputs, 700, "only outputs"), (whole, ROUNDS + 1, "only from round 0 up to"):
            refusal = attempt("dump", self.folder / "none", "--archive", archive, "--from", 100, "--to", end)
            self.assertEqual(refusal.returncode, 2)
            self.assertIn(why, refusal.stderr)


if __name__ == "__main__":
    unittest.main()
