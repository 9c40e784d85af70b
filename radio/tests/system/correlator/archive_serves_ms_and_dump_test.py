"""`ms` and `dump` make the same of an archive as of the cluster that it came from."""
# Cores: 1
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import Array, Scratch, attempt, frames_of, tidelock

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

    def observe_48_ms_at_a_time(self):
        """Each integration leaves in several rounds. The cluster goes on."""
        self.design("--inputs", 2, "--channels", 8, "--frame", 128, "--bandwidth", 64000, "--integration", 48,
                    "--start", "2026-03-01T14:00:00")
        cluster = "--dir", self.start("--rate", "max").dir
        for name in "ant0", "ant1":
            tidelock("feed", *cluster, name, input=frames_of(self.noise(ROUNDS * 128)))
        tidelock("read", *cluster, "visibilities", "--follow", "--to", ROUNDS)
        return cluster

    def times_in(self, *source):
        tidelock("ms", *source, "--plain-weights", "--to", path := self.new_set())
        with table(path, ack=False) as rows:
            return set(rows.getcol("TIME"))

    # Bug: 4622
    def test_a_span_of_times_has_their_integrations(self):
        cluster = self.observe_48_ms_at_a_time()
        burst, span = self.folder / "burst", ("--from", "2026-03-01T14:00:00.24", "--to", "2026-03-01T14:00:00.38")
        tidelock("export", burst, *cluster, *span)
        self.assertLessEqual(set(sorted(self.times_in(*cluster))[5:8]), self.times_in("--archive", burst))
        self.assertEqual(tidelock("audit", burst, *span), b"identical\n")

    # Bug: 4632
    def test_followed_spans_cut_no_integration(self):
        cluster = *self.observe_48_ms_at_a_time(), "--only-outputs", "--to", ROUNDS
        tidelock("export", self.folder / "whole", *cluster)
        amid_the_tenth = Array(self.graph).rounds_for(9) + 1
        tidelock("export", spans := self.folder / "spans", *cluster, "--follow", "--every", amid_the_tenth)
        self.assertEqual(set().union(*(self.times_in("--archive", each) for each in spans.iterdir())),
                         self.times_in("--archive", self.folder / "whole"))


if __name__ == "__main__":
    unittest.main()
