"""A stage may have threads, however large its state."""
import os
import signal
import unittest

from support.cli import Case, build_plugin, named, tidelock

GRAPH = """
name = "threads"
rate = 1000
plugins = ["{plugin}"]
defaults = {{ frame = 64 }}
node = [{{ name = "busy", stage = "threaded", params = {{ guard = "{guard}", cells = 1_000_000 }} }}]
output = [{{ name = "out", from = "busy" }}]
"""


class ThreadedStage(Case):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.plugin = build_plugin(cls.shared / "threaded.so", "-O2", source="threaded_stage.cpp")

    def guarded_by(self, guard):
        return self.graph(GRAPH.format(plugin=self.plugin, guard=guard))

    def assert_restored_whole(self, graph):
        run = self.start(graph)
        saved = 0
        for _ in range(3):
            status = run.wait_until(lambda status: status["checkpoint"] > saved)
            os.kill(named(status["nodes"], "busy")["pid"], signal.SIGKILL)
            saved = run.wait_for_round(status["outputs"][0]["saved"] + 200)["outputs"][0]["saved"]
        self.assertTrue(tidelock("read", "--dir", run.dir, "out", "--to", saved) ==
                        tidelock("reference", graph, "--output", "out", "--rounds", saved))

    def test_a_checkpoint_does_not_hang_on_a_lock_that_a_thread_holds(self):
        self.assert_restored_whole(self.guarded_by("mutex"))

    def test_a_checkpoint_does_not_catch_a_thread_half_way(self):
        self.assert_restored_whole(self.guarded_by("join"))

    def test_a_state_that_changes_while_it_is_saved_fails_the_run_with_the_remedy(self):
        code, said = self.start(self.guarded_by("nothing")).finish()
        self.assertEqual(code, 1, said)
        self.assertRegex(said, "node busy .* state changed while it was being saved")


if __name__ == "__main__":
    unittest.main()
