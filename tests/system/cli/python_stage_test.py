"""Stages that are written in Python."""
# Cores: 2
import os
import re
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import numpy as np

from support.program import BUILD, Run, attempt, named, tidelock

sys.path.insert(0, str(BUILD / "python"))
from tidelock import BadInput, Failure, Graph, build_plugin  # noqa: E402

STAGES = '''# Größe, "quoted" and \\\\ stay text.
import os
import numpy as np
from tidelock import stage

@stage("total", inputs=np.int32, ports=np.int64)
class Total:
    def __init__(self, sizes, weights: tuple[int, ...] = (1, 2), scale=1.5, is_on=True, word='a"b'):
        assert (sizes, scale, is_on, word) == (((4,), (4,)), 1.5, True, 'a"b')
        self._weights = np.resize(weights, 4)
        self.sums = np.zeros(4, np.int64)
        self.count = 0
        self.low = np.int8(0)
        self.last = np.zeros(4, np.int32)

    def step(self, round, inputs, ports):
        assert type(self.count) is int and type(self.low) is np.int8
        self.sums += self._weights * self.last
        self.last = inputs[0]
        self.count += 1
        ports[0][:] = self.sums + self.count - round

@stage("faulty")
class Faulty:
    def __init__(self, sizes, fault: str):
        self._fault = fault
        if fault == "import":
            import no_such_package
        if fault == "list":
            self.events = []
        if fault == "view":
            self.whole = np.zeros(8)
            self.half = self.whole[:4]

    def step(self, round, inputs, ports):
        ports[0][0] = 1 // (round - 3)
'''


class PythonStage(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.folder / "stages.py").write_text(STAGES)
        cls.plugin = build_plugin(cls.folder / "stages.py")

    def test_its_state_outlasts_a_kill_and_its_archive_audits_without_its_file(self):
        graph = Graph("g", plugins=[self.plugin], frame=16, delay=2, bound=64)
        graph.output("out", graph.node("sum", "total", graph.node("dish", "input"), weights=[3]), frame=32)
        graph.save(self.folder / "graph.toml")
        run = Run(self.folder / "graph.toml", self.folder / "cluster", "--rounds", 4000, "--checkpoint-every", 256)
        self.addCleanup(run.close)
        run.wait_until(lambda status: True)
        values = np.random.default_rng(1).integers(-1000, 1000, (4000, 4), np.int32)
        tidelock("feed", "--dir", run.dir, "dish", input=values[:2000].tobytes())
        os.kill(named(run.wait_for_round(2000)["nodes"], "sum")["pid"], signal.SIGKILL)
        tidelock("feed", "--dir", run.dir, "dish", "--from", 2000, input=values[2000:].tobytes())
        self.assertEqual(run.finish()[0], 0)
        saved = np.frombuffer(tidelock("read", "--dir", run.dir, "out"), np.int64).reshape(-1, 4)
        np.testing.assert_array_equal(saved[3:], 1 + 3 * values.cumsum(axis=0)[:-3])

        (self.folder / "stages.py").unlink()
        archive = self.folder / "archive"
        refused = attempt("export", "--dir", run.dir, archive)
        self.assertIn("--without-library", refused.stderr)
        library = re.search(r"libpython[\w.]*\d", refused.stderr)[0]
        tidelock("export", "--dir", run.dir, archive, "--without-library", library)
        self.assertIn(b"identical", tidelock("audit", archive, "--plugin", self.plugin))

    def test_what_goes_wrong_is_named_with_its_line(self):
        for fault, words in (("import", r"stages.py:\d+: .*no_such_package.*install it for"),
                             ("list", "self.events cannot be saved"), ("view", "share memory"),
                             ("step", r"stages.py:36: ZeroDivisionError")):
            graph = Graph("g", plugins=[self.plugin])
            graph.output("out", graph.node("bad", "faulty", fault=fault))
            with self.assertRaisesRegex((BadInput, Failure), words):
                graph.reference("out", 10)

    def test_a_file_that_makes_no_plugin_is_refused(self):
        declared = "import tidelock\n@tidelock.stage('s')\nclass S:\n"
        for text, words in (("x = 1\n", "has no stages"), (declared + "    pass\n", "needs a method step"),
                            (declared + " def __init__(self, sizes, x): pass\n def step(self): pass\n", "'x'")):
            (self.folder / "bad.py").write_text(text)
            with self.assertRaisesRegex(BadInput, words):
                build_plugin(self.folder / "bad.py")

    def test_a_shell_builds_one_too(self):
        def build(name):
            return subprocess.run([sys.executable, "-m", "tidelock", self.folder / name], cwd=BUILD / "python",
                                  capture_output=True, text=True)

        (self.folder / "shell.py").write_text(STAGES)
        graph = Graph("g", plugins=[build("shell.py").stdout.strip()], frame=16)
        graph.output("out", graph.node("sum", "total", graph.node("dish", "input")), frame=32)
        self.assertEqual(graph.reference("out", 1, synthetic=1, dtype=np.int64).tolist(), [[1] * 4])
        missing = build("none.py")
        self.assertEqual(missing.returncode, 2)
        self.assertRegex(missing.stderr, "^.*No such file.*none.py.*$")


if __name__ == "__main__":
    unittest.main()
