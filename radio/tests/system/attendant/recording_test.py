"""An array's recording, the correlators that follow it, and dumps of its voltages."""
import datetime
import sys
import unittest

import numpy as np
from casacore.tables import table

from radio_support.scratch import BUILD, Scratch, attempt, eventually, frames_of, named, tidelock
from radio_support.textbook import Array

sys.path.insert(0, str(BUILD / "python"))
from tidelock import BadInput, LocalCluster  # noqa: E402

START = datetime.datetime(2027, 1, 1)
BAND = ["--site=-26.7,116.7", "--dut1=0",
        "--bandwidth", 64000, "--integration", 128]
FRAME = 256


def at(seconds):
    return START + datetime.timedelta(seconds=seconds)


class Recording(Scratch):
    def setUp(self):
        super().setUp()
        self.address = ["--dir", self.folder / "cluster"]
        self.cluster = self.enterContext(LocalCluster(self.address[1]))

    def write(self, name, antennas, *options, channels=8):
        layout, graph = self.folder / f"{name}.txt", self.folder / f"{name}.toml"
        layout.write_text("".join(f"ant{i} {7 * i} {3 * i * i} 0\n" for i in antennas))
        start = [] if "--start" in options else ["--start=2027-01-01T00:00"]
        graph.write_bytes(tidelock("correlator", "--layout", layout, "--channels", channels, *BAND, *start, *options))
        return graph

    def test_one_correlator_succeeds_another_and_the_recording_flags_a_dead_antenna(self):
        sky = self.write("sky", range(4), "--record", "--flag-silent", 1)
        self.cluster.submit(sky, name="sky", rounds=6000, rate="max")
        first = self.write("first", [0, 1, 2], "--control")
        second = self.write("second", [1, 2, 3], "--flag-silent", 1, "--frame", FRAME, channels=16)
        with self.assertRaisesRegex(BadInput, "recorded with --frequency 150000000"):
            self.cluster.submit(self.write("wrong", [0, 1], "--frequency", 2e8), feeds_of="sky")
        with self.assertRaisesRegex(BadInput, "has start = "):
            self.cluster.submit(self.write("wrong", [0, 1], "--start", at(1).isoformat()), feeds_of="sky")
        self.assertEqual(self.cluster.submit(first, feeds_of="sky", stop=at(1)), "correlator")
        self.cluster.submit(second, name="second", feeds_of="sky", start=at(1), stop=at(4))
        self.cluster.submit(second, name="whole", feeds_of="sky", stop=at(4))
        for antenna in range(4):
            frames = tidelock("sky", sky, f"ant{antenna}", "--until", 1000 if antenna == 3 else 6000)
            self.cluster.feed(f"ant{antenna}", frames, run="sky")
        for run in ("correlator", "second", "whole"):
            self.cluster.wait(90, run=run)
        self.assertGreater(named(self.cluster.status(run="sky")["inputs"], "ant3")["flagged"], 1000)

        times = [self.times_in_a_set(*run) for run in (("correlator", first), ("second", second), ("whole", second))]
        self.assertEqual([len(each) for each in times], [4, 12, 16])
        np.testing.assert_allclose(times[0] + times[1], times[2], rtol=0, atol=1e-3)  # The filters differ in length.
        handover = Array(second).rounds_for(4)
        self.assertTrue(np.array_equal(*(self.cluster.read("visibilities", handover, run=run)
                                         for run in ("second", "whole"))))
        self.assertTrue(self.cluster.audit(run="second"))
        for run in ("sky", "whole"):
            tidelock("recorrelate", *self.address, "--run", run, "--name", f"{run}2", "--channels", 32, "--to", 256)
            self.assertTrue(self.cluster.audit(run=f"{run}2"))

    def times_in_a_set(self, run, graph):
        self.graph = graph
        first = self.cluster.status(run=run)["feeds_of"]["from"]
        with table(self.export(self.cluster.read("visibilities", first, run=run).tobytes()), ack=False) as rows:
            return sorted(set(rows.getcol("TIME")))

    def test_a_dump_that_is_fed_back_gives_the_same_frames(self):
        sky = self.write("sky", range(2), "--record")
        self.cluster.submit(sky, name="sky")
        frames = bytearray(frames_of(self.noise(1200 * FRAME // 2)))
        for first, end in ((600 * FRAME, 610 * FRAME), (700 * FRAME + 64, 701 * FRAME + 32)):
            frames[first:end] = b"\x80" * (end - first)
        self.cluster.feed("ant1", frames)
        span = ["--from", at(0.9).isoformat(), "--to", at(2.2).isoformat()]
        tidelock("dump", self.folder / "burst", *self.address, *span, "--antennas", "ant1")
        self.assertEqual([file.name for file in (self.folder / "burst").iterdir()], ["ant1.vdif"])
        again = tidelock("vdif", sky, "--from", 450, input=(self.folder / "burst/ant1.vdif").read_bytes())
        self.assertTrue(again == frames[450 * FRAME:1100 * FRAME])
        self.assertEqual([(pin["from"], pin["to"]) for pin in self.cluster.status()["pins"]], [(450, 1100)])
        tidelock("dump", self.folder / "second", *self.address, *span, "--antennas", "ant1", "--unpin")  # Bug 1320.
        self.assertEqual([pin["name"] for pin in self.cluster.status()["pins"]], ["dump-450-1100"])

        self.cluster.stop()
        eventually(lambda: not self.cluster.status()["problems"])
        for words, reason in ((["burst", *span], "has VDIF files already"),
                              (["new", *span], "ant0 only up to round 0"),
                              (["new", *span, "--antennas", "ant7"], "ant7"),
                              (["new", "--from", 5, "--to", 5], "no rounds")):
            done = attempt("dump", *words, *self.address, cwd=self.folder)
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertIn(reason, done.stderr)


if __name__ == "__main__":
    unittest.main()
