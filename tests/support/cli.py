"""What the command line's tests share: a small graph, a faulty plugin and a scratch folder."""
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.program import BUILD, PATIENCE_S, PROGRAM, ROOT, Run, attempt, eventually, named, tidelock  # noqa: F401

CHAIN = """
name = "chain"
rate = 2000
defaults = { frame = 64 }
node = [{ name = "dish", stage = "input", machine = "m0" }, { name = "sum", stage = "mix", params = { seed = 1 }, machine = "m1" }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
"""


def build_plugin(path, *flags, source="faulty_stages.cpp"):
    path.parent.mkdir(exist_ok=True)
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", *flags, "-o", path,
                    ROOT / "tests/support/stages" / source], check=True)
    return path


class Case(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.shared = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))

    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def graph(self, text, name="graph.toml"):
        (self.scratch / name).write_text(text)
        return self.scratch / name

    def start(self, graph, *options, program=PROGRAM):
        run = Run(graph, self.scratch / "cluster", *options, program=program)
        self.addCleanup(run.close)
        return run

    def assert_one_line(self, done, code, message):
        self.assertEqual((done.returncode, done.stderr.count("\n")), (code, 1), done.stderr)
        self.assertRegex(done.stderr, message)
