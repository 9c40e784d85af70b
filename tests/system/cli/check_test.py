"""`check` and `reference` on the graphs that tools/graphs.py writes."""
# Cores: 1
import subprocess
import sys
import unittest

from support.cli import PROGRAM, ROOT


def on_graph(command, shape, *options):
    graph = subprocess.check_output([sys.executable, ROOT / "tools/graphs.py", *shape.split()], text=True)
    return subprocess.run([PROGRAM, command, "/dev/stdin", *options], input=graph, capture_output=True, text=True)


class Check(unittest.TestCase):
    def test_every_generated_graph_can_run_at_its_rate(self):
        for shape in ("observatory", "observatory --live --feeds 2", "chain", "all-to-all", "hub", "zipf"):
            done = on_graph("check", shape)
            self.assertEqual(done.returncode, 0, done.stderr)
            self.assertNotIn("rounds/s", done.stderr)

    def test_the_observatory_has_its_900_nodes_and_few_warnings(self):
        done = on_graph("check", "observatory --live")
        self.assertIn("nodes 900, links 915, feeds 512, outputs 2", done.stdout)
        self.assertIn("on 3 machines: 455 TB an hour", done.stdout)
        self.assertIn("on 10 machines: 217 TB an hour", on_graph("check", "observatory --live", "--machines", "10").stdout)
        self.assertLessEqual(len(done.stderr.splitlines()), 4)

    def test_a_long_round_trip_names_the_bound_that_fixes_it(self):
        self.assertIn("raise every bound to at least 101", on_graph("check", "chain", "--round-trip", "5ms").stderr)
        self.assertEqual(on_graph("check", "chain --bound 101", "--round-trip", "5").stderr, "")

    def test_it_names_the_bound_that_the_clocks_need_on_a_cluster(self):
        site = "--round-trip", "3ms", "--hiccup", "20ms"
        self.assertRegex(on_graph("check", "chain", *site).stdout, "use bound 2048 and delay 1024\n +30 of 30 links have less")
        self.assertIn("every link has enough", on_graph("check", "chain --bound 2048", *site).stdout)
        self.assertIn("use bound 64 ", on_graph("check", "chain", "--hiccup", "0").stdout)

    def test_a_tight_feedback_loop_asks_for_delay(self):
        self.assertRegex(on_graph("check", "observatory", "--round-trip", "5ms").stderr, "no bound allows .* total delay")

    def test_reference_refuses_an_unknown_output_and_an_unfed_input(self):
        for shape, output, message in (("chain", "otu", "did you mean 'out'"), ("chain --live", "out", "--synthetic")):
            done = on_graph("reference", shape, "--rounds", "1", "--output", output)
            self.assertEqual(done.returncode, 2)
            self.assertIn(message, done.stderr)


if __name__ == "__main__":
    unittest.main()
