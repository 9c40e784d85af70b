"""A snapshot is the state at its round, however large that is and wherever the stage keeps it."""
# Bug: 1231
import os
import signal
import unittest

from support.cli import Case, build_plugin, named, tidelock

GRAPH = """
name = "large"
rate = 1000
plugins = ["{plugin}"]
defaults = {{ frame = 64 }}
node = [{{ name = "counter", stage = "large_state", params = {{ place = "{place}" }} }}]
output = [{{ name = "out", from = "counter" }}]
"""


class LargeState(Case):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.plugin = build_plugin(cls.shared / "large.so", "-O2", source="large_state_stage.cpp")

    def kept_in(self, place):
        return self.graph(GRAPH.format(plugin=self.plugin, place=place))

    def assert_restored_whole(self, place):
        graph = self.kept_in(place)
        run = self.start(graph)
        status = run.wait_until(lambda status: status["checkpoint"] > 0)
        os.kill(named(status["nodes"], "counter")["pid"], signal.SIGKILL)
        saved = run.wait_for_round(status["outputs"][0]["saved"] + 1000)["outputs"][0]["saved"]
        self.assertTrue(tidelock("read", "--dir", run.dir, "out", "--to", saved) ==
                        tidelock("reference", graph, "--output", "out", "--rounds", saved))

    def test_in_shared_memory(self):
        self.assert_restored_whole("shared")

    def test_in_memory_that_a_fork_wipes(self):
        self.assert_restored_whole("wiped")

    def test_in_memory_that_a_fork_leaves_out(self):
        self.assert_restored_whole("left out")

    def test_behind_a_descriptor(self):
        self.assert_restored_whole("descriptor")

    def test_a_stage_gets_the_exit_code_of_its_own_child(self):
        self.assert_restored_whole("child")

    def test_a_stage_keeps_its_own_handler_of_sigchld(self):
        self.assert_restored_whole("handler")

    def test_a_crash_in_every_save_fails_the_run(self):
        code, said = self.start(self.kept_in("nowhere")).finish()
        self.assertEqual(code, 1, said)
        self.assertRegex(said, "node counter crashed 3 times")


if __name__ == "__main__":
    unittest.main()
