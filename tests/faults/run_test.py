"""`run` as its own supervisor: dead agents, resuming, reading a stopped cluster, and stages that misbehave."""
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from support import PROGRAM, ROOT

from disks import flip_bit
from oracle import Pool, digests, right_digests
from shapes import Shape, draw

UNRULY = """name = "unruly"
rate = 1000
plugins = ["unruly.so"]
node = [{{ name = "culprit", stage = "{stage}" }}, {{ name = "honest", stage = "mix", params = {{ seed = 1 }} }}]
link = [{{ from = "culprit", to = "honest", delay = 1 }}]
output = [{{ name = "out0", from = "honest" }}]
"""


class Cluster(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.folder = self.scratch / "cluster"

    def start(self, graph, rounds):
        (self.scratch / "graph.toml").write_text(graph)
        run = self.enterContext(subprocess.Popen(
            [PROGRAM, "run", self.scratch / "graph.toml", "--dir", self.folder, f"--rounds={rounds}"],
            stderr=subprocess.PIPE, text=True))
        self.addCleanup(run.terminate)
        return run

    def ends(self, run, code):
        errors = run.communicate(timeout=200)[1]
        self.assertEqual(run.returncode, code, errors)
        return errors

    def ask(self, *words):
        return subprocess.run([PROGRAM, *words, "--dir", self.folder], capture_output=True, timeout=200)

    def await_saved(self, run, rounds):
        while run.poll() is None:
            status = json.loads(self.ask("status", "--json").stdout or "{}")
            if any(output["saved"] >= rounds for output in status.get("outputs", [])):
                return status
            time.sleep(0.05)
        self.fail(run.stderr.read())


class Supervisor(Cluster):
    def test_a_killed_run_resumes_and_stays_readable_without_one_machine(self):
        graph, rounds = draw(random.Random(1), Shape(rate=500, feeds=0, mixers=4)), 4000
        right = right_digests(graph, Pool(self.scratch), {}, rounds)["out0"]
        run = self.start(graph.text, rounds)
        first = self.await_saved(run, 300)["machines"][0]["pid"]
        os.killpg(first, signal.SIGKILL)
        while (status := self.await_saved(run, 600))["machines"][0]["pid"] in (0, first):
            time.sleep(0.05)
        run.kill()
        run.wait()
        for machine in status["machines"]:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(machine["pid"], signal.SIGKILL)

        self.ends(self.start(graph.text.replace("work = 0", "work = 1"), rounds), 2)
        self.ends(self.start(graph.text, rounds), 0)
        self.assertEqual(json.loads(self.ask("status", "--json").stdout)["state"], "done")
        for machine in status["machines"]:
            home, away = self.folder / machine["name"], self.scratch / "away"
            shutil.move(home, away)
            self.assertTrue(digests(self.ask("read", "out0").stdout, graph.frame_bytes["out0"]) == right, machine["name"])
            shutil.move(away, home)
        for log in self.folder.glob("m1/runs/*/logs/*.log"):
            if size := log.stat().st_size:
                flip_bit(log, size // 2)
        self.assertTrue(digests(self.ask("read", "out0").stdout, graph.frame_bytes["out0"]) == right)


class UnrulyStages(Cluster):
    def setUp(self):
        super().setUp()
        subprocess.run(["g++", "-std=c++20", "-shared", "-fPIC", "-I", ROOT / "include", "-o", self.scratch / "unruly.so",
                        Path(__file__).with_name("unruly_stages.cpp")], check=True)

    def test_a_stage_that_always_fails_at_one_round_ends_the_run_with_its_message(self):
        errors = self.ends(self.start(UNRULY.format(stage="brittle"), 5000), 1)
        for word in ("culprit", "777", "the dish fell over"):
            self.assertIn(word, errors)

    def test_a_replay_that_differs_ends_the_run_names_the_node_and_changes_nothing_saved(self):
        run = self.start(UNRULY.format(stage="fickle"), 60_000)
        self.await_saved(run, 300)
        before = self.ask("read", "out0").stdout
        # A kill right after a checkpoint leaves nothing to replay, and so nothing to compare.
        while run.poll() is None:
            with contextlib.suppress(ProcessLookupError, json.JSONDecodeError):
                if pid := json.loads(self.ask("status", "--json").stdout)["nodes"][0]["pid"]:
                    os.kill(pid, signal.SIGKILL)
            time.sleep(1)
        self.assertRegex(self.ends(run, 1), r"culprit.*round \d+|round \d+.*culprit")
        self.assertTrue(self.ask("read", "out0").stdout.startswith(before))


if __name__ == "__main__":
    unittest.main()
