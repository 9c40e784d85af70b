"""`read --dir` on a cluster that has stopped, and has been harmed since."""
# Cores: 1
import random
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.scenarios import PROGRAM

from disks import flip_bit
from oracle import Pool, digests, right_digests
from shapes import Shape, draw

ROUNDS = 1000
GRAPH = draw(random.Random(1), Shape(rate=2000, feeds=0, mixers=4))


class StoppedCluster(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.folder = self.scratch / "cluster"
        self.right = right_digests(GRAPH, Pool(self.scratch, GRAPH), {}, ROUNDS)["out0"]
        (self.scratch / "graph.toml").write_text(GRAPH.text)
        subprocess.run([PROGRAM, "run", self.scratch / "graph.toml", "--dir", self.folder, f"--rounds={ROUNDS}"], check=True)

    def read(self, code, rounds):
        done = subprocess.run([PROGRAM, "read", "--dir", self.folder, "out0"], capture_output=True)
        self.assertEqual(done.returncode, code, done.stderr)
        self.assertTrue(digests(done.stdout, GRAPH.frame_bytes["out0"]) == self.right[:rounds], "other bytes")
        return done.stderr.decode()

    def damage(self, machines, round_):
        record_bytes = GRAPH.frame_bytes["out0"] + 8
        for log in self.folder.glob(f"{machines}/runs/*/logs/0-*.log"):
            if 0 <= (offset := (round_ - int(log.stem.split("-")[2])) * record_bytes) < log.stat().st_size:
                flip_bit(log, offset)

    def test_any_one_machine_may_be_gone(self):
        for machine in ("m0", "m1", "m2"):
            shutil.move(self.folder / machine, self.scratch / "away")
            self.read(0, ROUNDS)
            shutil.move(self.scratch / "away", self.folder / machine)

    def test_each_machine_may_have_its_own_damage(self):
        for machine, round_ in (("m0", 100), ("m1", 101), ("m2", ROUNDS - 1)):
            self.damage(machine, round_)
        self.read(0, ROUNDS)

    def test_a_round_that_is_damaged_everywhere_is_named(self):
        self.damage("m*", 345)
        self.assertIn("345", self.read(1, 345))

    def test_the_last_round_is_not_dropped_in_silence(self):
        self.damage("m*", ROUNDS - 1)
        self.assertIn(str(ROUNDS - 1), self.read(1, ROUNDS - 1))


if __name__ == "__main__":
    unittest.main()
