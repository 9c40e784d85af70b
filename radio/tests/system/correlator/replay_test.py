"""A span that is replayed through another graph obeys every order that was given before it."""
# Cores: 1
import unittest

import numpy as np
from casacore.tables import table, taql

from radio_support.scratch import Scratch, attempt, named, tidelock

ARRAY = ("--site=-30.7,21.4 --start 2027-01-01T00:00 --dut1 0 --frequency 1.4e9 --bandwidth 64000 --channels 8 "
         "--control").split()
SPAN = "--from", 3000, "--to", 3800
ROUNDS = 6000


class Replay(Scratch):
    def write(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def design_for(self, integration, *options, layout="a 0 0 0\nb 300 0 0\nc 0 200 0\nd 90 90 0\n"):
        self.design(*ARRAY, "--layout", self.write("layout", layout), "--integration", integration, "--schedule",
                    self.write("schedule", "+0 first 200 -40\n+0.5 second 205 -40\n+5 planned 190 -40\n"), *options)

    def feed(self, first, end):
        for name in "abcd":
            frames = tidelock("sky", self.graph, name, "--sky", self.sky, "--from", first, "--until", end)
            tidelock("feed", *self.cluster, name, "--from", first, input=frames)

    def replay(self, cluster, source, name, *span):
        """The columns of the integrations that lie wholly in the last part of the span."""
        tidelock("replay", *cluster, "--run", source, "--name", name, "--graph", self.graph, *span)
        self.set = self.export(tidelock("read", *cluster, "--run", name, "visibilities", "--from", 3400, "--to", 3800),
                               "--plain-weights")
        rows = table(self.set, ack=False)
        return {column: rows.getcol(column).tobytes() for column in ("TIME", "DATA", "WEIGHT_SPECTRUM", "UVW", "SCAN_NUMBER")}

    def observe(self):
        self.sky = self.write_sky([dict(ra_deg=210, dec_deg=-45, flux=0.5)])
        self.design_for(128)
        run = self.start("--name", "dusk", "--rate", "max", "--retain", 1000, "--rounds", 10 ** 8,
                         "--checkpoint-every", 500)
        self.cluster = "--dir", run.dir
        tidelock("pin", *self.cluster, "--name", "all", "--from", 0, "--to", ROUNDS)
        tidelock("pin", *self.cluster, "--name", "burst", *SPAN)
        gains = self.write("gains", "b 0-7 0.5 10\n" * 100 + "b 0-7 1.1 -20\nb 7 0\n")
        tidelock("operate", *self.cluster, input=f"scan +1.1 wrong 100 -80\ngains {gains}\ncorrect a from=3500 gain=1.1\n".encode())
        self.feed(0, 1000)
        tidelock("operate", *self.cluster, input=b"cancel now\nscan now grb 210 -45\ncorrect d gain=0\ncorrect c from=100 delay=1e-12 rate=1e-14\n")
        self.feed(1000, ROUNDS)
        run.wait_for_round(ROUNDS)
        return run

    def test_it_is_what_the_graph_gives_from_the_start_when_trimmed_or_archived_or_replayed_again(self):
        run = self.observe()
        self.design_for(24, "--gains", self.write("own", "c 0-3 1.1\n"), "--delay", 5)
        whole = self.replay(self.cluster, "dusk", "whole", "--from", 0, "--to", 3800)
        self.assertEqual(table(self.set + "/FIELD", ack=False).getcol("NAME"), ["grb"])
        last = taql(f"select from {self.set} where ANTENNA1 = 0 and ANTENNA2 = 1").getcol("DATA")[-6:, 1:-1].mean()
        np.testing.assert_allclose(last, 0.5 * 1.21 * np.exp(1j * np.radians(20)), atol=0.06)

        tidelock("unpin", *self.cluster, "all")
        for round in range(ROUNDS, 2 * ROUNDS, 20):  # Trimming waits for a checkpoint, and that for input.
            if named(run.wait_for_round(round)["inputs"], "control")["first"] > 2000:
                break
            self.feed(round, round + 20)
        self.assertEqual(attempt("read", *self.cluster, "--feed", "control", "--from", 0, "--to", 1).returncode, 1)
        self.assertTrue(self.replay(self.cluster, "dusk", "span", *SPAN) == whole)
        self.assertIn(b"identical", tidelock("audit", *self.cluster, "--run", "span", *SPAN))
        for name, first in (("from-its-start", 3000), ("from-its-middle", 3250)):
            self.assertTrue(self.replay(self.cluster, "span", name, "--from", first, "--to", 3800) == whole, name)

        elsewhere = "--dir", self.folder / "elsewhere"
        tidelock("export", self.folder / "archive", *self.cluster, "--run", "dusk", *SPAN)
        tidelock("import", self.folder / "archive", *elsewhere)
        self.assertTrue(self.replay(elsewhere, "dusk", "archived", *SPAN) == whole)

        self.design_for(24, layout="b 300 0 0\na 0 0 0\nc 0 200 0\nd 90 90 0\n")
        done = attempt("replay", *self.cluster, "--run", "dusk", "--name", "swapped", "--graph", self.graph, *SPAN)
        self.assertEqual(done.returncode, 2)
        self.assertIn("list them in the same order", done.stderr)


if __name__ == "__main__":
    unittest.main()
