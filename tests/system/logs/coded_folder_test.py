"""The folder of a cluster of six machines that is not running. Each has a third of every frame of the feed."""
# Cores: 1
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import unittest

from support.cli import CHAIN, Case, Run, attempt, tidelock

ROUNDS, FRAME = 3000, 1000  # Three shards do not divide it.
GRAPH = CHAIN.replace("frame = 64", f"frame = {FRAME}, delay = 1")
MACHINES = [f"m{i}" for i in range(6)]
FED = random.Random(1).randbytes(ROUNDS * FRAME)


class StoppedFolder(Case):
    is_sealed = True

    @staticmethod
    def end(run):
        tidelock("stop", "--dir", run.dir)
        run.finish()

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.folder = cls.shared / "cluster"
        (cls.shared / "graph.toml").write_text(GRAPH)
        # A busy host may take a machine for dead. The feed is then coded twice, and these tests count on one epoch.
        for _ in range(5):
            if not any("went down" in event["text"] for event in cls.observe()["events"]):
                return
            cls.folder = cls.folder.with_name(cls.folder.name + "-again")
        raise AssertionError("a machine was taken for dead in every try")

    @classmethod
    def observe(cls):
        run = Run(cls.shared / "graph.toml", cls.folder, "--machines", len(MACHINES))
        cls.addClassCleanup(run.close)
        run.wait_until(lambda status: True)
        tidelock("feed", "--dir", cls.folder, "dish", input=FED)
        cls.output = tidelock("read", "--dir", cls.folder, "out", "--follow", "--to", ROUNDS + 1)
        status = run.wait_until(lambda status: not status["problems"])
        cls.mirrors = {*status["outputs"][0]["machines"]}
        cls.end(run)
        return status

    @contextlib.contextmanager
    def without(self, machines):
        for machine in machines:
            (self.folder / machine).rename(self.scratch / machine)
        try:
            yield
        finally:
            for machine in machines:
                (self.scratch / machine).rename(self.folder / machine)

    def test_the_feed_takes_twice_its_size_and_is_whole_nowhere(self):
        shards = [path.read_bytes() for path in self.folder.glob("*/runs/*/logs/*.*of3.log")]
        self.assertAlmostEqual(sum(map(len, shards)) / len(FED), 2, delta=0.4)  # The slowest may lack its share.
        self.assertFalse(any(FED[:FRAME] in path.read_bytes() for path in self.folder.glob("*/runs/*/logs/*")))

    def test_it_is_read_without_any_two_machines(self):
        for gone in [(), *itertools.combinations(MACHINES, 2)]:
            with self.subTest(gone=gone), self.without(gone):
                self.assertTrue(tidelock("read", "--dir", self.folder, "--feed", "dish") == FED)
                done = attempt("read", "--dir", self.folder, "out")
                self.assertTrue(done.stdout == self.output)
                # Two of an output's three machines may have saved more without the third.
                self.assertEqual(done.returncode, int(not self.is_sealed and len(self.mirrors & {*gone}) == 2), done.stderr)

    def test_with_too_few_shards_it_gives_nothing_and_says_so(self):
        with self.without(MACHINES[:4]):
            done = attempt("read", "--dir", self.folder, "--feed", "dish")
        self.assert_one_line(done, 1, "feed dish has lost every copy of rounds 0")
        self.assertEqual(done.stdout, b"")

    def test_it_is_exported_without_two_of_the_shards_that_are_not_parity_and_replayed(self):
        archive, replayed = self.scratch / "archive", self.scratch / "replayed"
        with self.without([next(self.folder.glob(f"*/runs/*/logs/*.{shard}of3.log")).parents[3].name for shard in (1, 2)]):
            tidelock("export", "--dir", self.folder, "--to", archive, "--rounds", ROUNDS + 1)
        self.assertEqual(json.loads((archive / "manifest.json").read_text())["rounds"], ROUNDS + 1)
        self.assertEqual(tidelock("replay", archive, "--machines", 5, "--dir", replayed, "--name", "again"), b"identical\n")
        self.assertTrue(any(replayed.glob("*/runs/*/logs/*.*of2.log")))
        self.assertTrue(tidelock("read", "--dir", replayed, "--run", "again", "--feed", "dish") == FED)
        self.assertTrue(tidelock("read", "--dir", replayed, "--run", "again", "out") == self.output)

    def test_it_is_audited_without_a_machine_in_the_middle_of_the_numbering(self):
        copy = shutil.copytree(self.folder, self.scratch / "copy", ignore=shutil.ignore_patterns("m1", "sockets"))
        self.assertTrue(tidelock("audit", "--dir", copy, "--to", 1000).startswith(b"identical\n"))
        self.assertFalse((copy / "m1").exists())


class KilledFolder(StoppedFolder):
    """No log has been sealed, so the disks alone must show where each ends."""
    is_sealed = False

    @staticmethod
    def end(run):
        agents = [machine["pid"] for machine in run.status()["machines"]]
        run.process.send_signal(signal.SIGSTOP)  # So that it restarts none.
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for agent in agents:
                os.killpg(agent, number)
        run.process.kill()
        run.process.wait()


if __name__ == "__main__":
    unittest.main()
