"""Follows docs/tutorial-stage.md as a user would: against an installed Tidelock, outside the repository."""
# Cores: 1
import array
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.cli import BUILD, ROOT

EXAMPLE = ROOT / "examples/moving_average"


def succeed(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


class Tutorial(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        succeed("cmake", "--install", BUILD, "--prefix", cls.scratch)
        cls.program = cls.scratch / "bin/tidelock"
        cls.graph = cls.build("good")

    @classmethod
    def build(cls, name, old="", new=""):
        """Builds a copy of the example with one change to its source, and returns its graph file."""
        folder = shutil.copytree(EXAMPLE, cls.scratch / name, ignore=shutil.ignore_patterns("build"))
        source = folder / "moving_average.cpp"
        source.write_text(source.read_text().replace(old, new, 1))
        succeed("cmake", "-S", folder, "-B", folder / "build", f"-DCMAKE_PREFIX_PATH={cls.scratch}")
        succeed("cmake", "--build", folder / "build")
        return folder / "graph.toml"

    def edited_graph(self, old, new):
        path = self.graph.with_name("edited.toml")
        path.write_text(self.graph.read_text().replace(old, new, 1))
        return path

    def assert_refused(self, command, graph, code, message, *options):
        done = subprocess.run([self.program, command, graph, *options], capture_output=True, text=True)
        self.assertEqual(done.returncode, code, done.stderr)
        self.assertRegex(done.stderr, message)

    def test_the_tutorial_shows_the_sources_that_are_tested(self):
        for name in ("moving_average.cpp", "CMakeLists.txt", "graph.toml"):
            self.assertIn((EXAMPLE / name).read_text(), (ROOT / "docs/tutorial-stage.md").read_text())

    def test_the_stage_computes_a_moving_average(self):
        words, delay = 1024, 32
        raw, smoothed = (array.array("i", succeed(self.program, "reference", self.graph, "--rounds", "100", "--output", name))
                         for name in ("raw", "smoothed"))
        expected = [0] * (words * delay)
        for sample in raw[:-words * delay]:
            expected.append(expected[-words] + ((sample - expected[-words]) >> 4))
        self.assertTrue(smoothed.tolist() == expected)

    def test_the_tutorials_run_delivers_the_plugin_to_every_machine(self):
        line = next(line for line in (ROOT / "docs/tutorial-stage.md").read_text().splitlines() if "tidelock run" in line)
        folder = self.scratch / "cluster"
        words = line.replace("graph.toml", str(self.graph)).replace("/tmp/smooth", str(folder)).split()
        succeed(self.program, *words[1:])
        self.assertTrue(succeed(self.program, "read", "--dir", folder, "smoothed") ==
                        succeed(self.program, "reference", self.graph, "--rounds", words[-1], "--output", "smoothed"))

    def test_the_stage_is_deterministic(self):
        self.assertIn(b"deterministic", succeed(self.program, "verify-stage", self.graph))

    def test_forgotten_state_is_caught(self):
        graph = self.build("forgetful", "state(average);", "")
        self.assert_refused("verify-stage", graph, 1, r"node 'smooth'.* round \d+: .*after a restore")
        # Now the graph gives it only zeros, of which it remembers nothing.
        graph.write_text(graph.read_text().replace('to = "smooth"', 'to = "smooth"\ndelay = 2000\nbound = 2001'))
        self.assert_refused("verify-stage", graph, 1, r"node 'smooth'.* with noise on its inputs.*after a restore")
        self.assert_refused("verify-stage", graph, 1, r"node 'smooth'.* was not put to the test", "--no-noise")

    def test_a_wrong_shape_is_refused_with_the_stages_own_remedy(self):
        graph = self.edited_graph('to = "smooth"', 'to = "smooth"\nframe = 8')
        self.assert_refused("check", graph, 2, r"edited.toml:11: .*the same frame size")

    def test_a_plugin_for_another_version_is_refused(self):
        graph = self.build("stale", "TIDELOCK_PLUGIN", "#define kPluginAbi kPluginAbi + 1\nTIDELOCK_PLUGIN")
        self.assert_refused("check", graph, 2, r"graph.toml:3: .*rebuild it")

    def test_a_plugin_that_is_missing_or_not_code_is_refused(self):
        for name, message in (("nothing.so", "No such file"), ("graph.toml", "ELF")):
            self.assert_refused("check", self.edited_graph("build/moving_average.so", name), 2, f"edited.toml:3: .*{message}")

    def test_two_stages_cannot_share_a_name(self):
        graph = self.edited_graph('"]', '", "build/moving_average.so"]')
        self.assert_refused("check", graph, 2, "already a stage named 'moving_average'")


if __name__ == "__main__":
    unittest.main()
