"""A plugin that misbehaves ends the run with its node and round, and never with a wrong byte."""
# Cores: 1
import os
import shutil
import signal
import time
import unittest
from pathlib import Path

from support.cli import CHAIN, Case, attempt, build_plugin, eventually, named, tidelock

# Only `last` has an output, so that what `suspect` writes is seen by another machine's node first.
GRAPH = """
name = "suspect"
rate = 2000
plugins = ["{plugin}"]
defaults = {{ frame = 64 }}
node = [{{ name = "dish", stage = "noise", params = {{ seed = 1 }}, machine = "m0" }},
        {{ name = "suspect", stage = "sum", params = {{ fault = "{fault}", at = {at} }}, machine = "m1" }},
        {{ name = "last", stage = "mix", params = {{ seed = 2 }}, machine = "{last}" }}]
link = [{{ from = "dish", to = "suspect" }}, {{ from = "suspect", to = "last" }}]
output = [{{ name = "out", from = "last" }}]
"""


class FaultyStages(Case):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.plugin = build_plugin(cls.shared / "sum.so")

    def faulty(self, fault, at=0, last="m2"):
        return self.graph(GRAPH.format(plugin=self.plugin, fault=fault, at=at, last=last))

    def assert_caught(self, run, message):
        code, said = run.finish()
        self.assertEqual(code, 1, said)
        self.assertRegex(said.splitlines()[-1], message)
        self.assertEqual(run.status()["state"], "failed")

    def test_a_sound_plugin_is_not_blamed_for_any_failure(self):
        graph = self.faulty("none")
        run = self.start(graph)
        os.kill(named(run.wait_for_round(500)["nodes"], "suspect")["pid"], signal.SIGKILL)
        saved = run.wait_until(lambda status: status["rewinds"])["outputs"][0]["saved"]
        run.wait_for_round(saved + 500)
        run.kill_machine_of("suspect")
        saved = run.wait_until(lambda status: named(status["nodes"], "suspect")["restarts"] >= 2)["outputs"][0]["saved"]
        run.wait_for_round(saved + 500)
        output = tidelock("read", "--dir", run.dir, "out")
        self.assertTrue(output == tidelock("reference", graph, "--output", "out", "--rounds", len(output) // 64))

    def test_a_node_that_spins_for_ever_is_restarted(self):
        (self.scratch / "spin").touch()
        graph = self.faulty(self.scratch / "spin", at=500)
        run = self.start(graph)
        self.assertEqual(named(run.wait_for_round(1000)["nodes"], "suspect")["restarts"], 1)
        output = tidelock("read", "--dir", run.dir, "out", "--to", 1000)
        self.assertTrue(output == tidelock("reference", graph, "--output", "out", "--rounds", 1000))

    def test_submit_delivers_a_plugin_that_no_machine_has(self):
        run = self.start(self.graph(CHAIN))
        run.wait_until(lambda status: True)
        access = run.leave_cluster_idle()
        copy = Path(shutil.copy(self.plugin, self.scratch))
        graph = self.graph(GRAPH.format(plugin=copy, fault="none", at=0, last="m2"))
        expected = tidelock("reference", graph, "--output", "out", "--rounds", 3000)
        tidelock("submit", graph, *access)
        copy.unlink()
        os.kill(named(run.wait_for_round(1)["nodes"], "suspect")["pid"], signal.SIGKILL)
        run.wait_until(lambda status: named(status["nodes"], "suspect")["restarts"])
        self.assertTrue(tidelock("read", *access, "out", "--follow", "--to", 3000) == expected)

    def test_a_replay_catches_a_stage_that_reads_the_clock(self):
        run = self.start(self.faulty("clock"))
        os.kill(named(run.wait_for_round(500)["nodes"], "suspect")["pid"], signal.SIGKILL)
        self.assert_caught(run, r"node suspect is not deterministic.* round \d+")

    def test_it_is_caught_by_its_reader_when_its_machine_is_lost(self):
        run = self.start(self.faulty("clock"))
        run.wait_for_round(500)
        run.kill_machine_of("suspect")
        self.assert_caught(run, r"node suspect is not deterministic.* round \d+")

    def test_it_is_caught_by_the_saved_output_when_its_reader_is_lost_too(self):
        run = self.start(self.faulty("clock", last="m1"))
        run.wait_for_round(500)
        before = tidelock("read", "--dir", run.dir, "out")
        run.kill_machine_of("suspect")
        self.assert_caught(run, r"node suspect is not deterministic.* round \d+")
        self.assertTrue(tidelock("read", "--dir", run.dir, "out").startswith(before))

    def test_a_stage_that_always_crashes_in_one_round_fails_the_run_with_its_message(self):
        for fault, message in (("throw", "the dish is on fire"), ("segfault", "Segmentation fault"),
                               ("throw a number", "Aborted")):
            folder = self.scratch / fault
            done = attempt("run", self.faulty(fault, at=700), "--dir", folder, "--rounds", 2000)
            self.assertEqual(done.returncode, 1, done.stderr)
            self.assertRegex(done.stderr, f"node suspect crashed 3 times in round 700: .*{message}")
            output = tidelock("read", "--dir", folder, "out")
            self.assertTrue(tidelock("reference", self.faulty("none"), "--output", "out", "--rounds", 732).startswith(output))

    def test_a_stage_that_is_always_killed_in_one_round_backs_off_and_status_says_so(self):
        run = self.start(self.faulty("killed", at=700))
        eventually(lambda: (status := run.status()) and status["rewinds"])
        began = time.monotonic()
        time.sleep(10)
        status = eventually(lambda: (status := run.status()) and status["problems"] and status, patience_s=10)
        self.assertRegex("\n".join(status["problems"]), r"node suspect has died \d+ times.*backing off")
        self.assertLess(status["rewinds"], 10 + time.monotonic() - began)


if __name__ == "__main__":
    unittest.main()
