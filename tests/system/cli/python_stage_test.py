"""Stages that are written in Python."""
# Cores: 2
import io
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import numpy as np

from support.program import BUILD, Run, attempt, named, tidelock

sys.path.insert(0, str(BUILD / "python"))
from tidelock import BadInput, Failure, Graph, LocalCluster, build_plugin, stages  # noqa: E402

STAGES = '''# Größe, "quoted" and \\\\ stay text.
import os
import numpy as np
from tidelock import stage

@stage("total", inputs=np.int32, ports=np.int64)
class Total:
    def __init__(self, sizes, weights: tuple[int, ...] = (1, 2), scale=1.5, is_on=True, word='a"b'):
        assert (sizes, scale, is_on, word) == (((4,), (4,)), 1.5, True, 'a"b')
        self._weights = np.resize(weights, 4)
        self.sums, self.zeros = np.zeros(4, np.int64), np.zeros(50_000)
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
            self._half = self.whole[:4]

    def step(self, round, inputs, ports):
        ports[0][0] = 1 // (round - 3)

class Variant(Total):
    def step(self, round, inputs, ports):
        raise AssertionError("only the class that is declared may run")

@stage("strict")
class Strict:
    def __init__(self, sizes, mode: str):
        self._mode = mode
        np.seterr(divide=mode)

    def step(self, round, inputs, ports):
        assert np.geterr()["divide"] == self._mode
        ports[0][:] = round % 200
'''

# The body of a class, what its __init__ does, and what its step does with `x`, which is new noise, to give `y`.
STATES = {
    "class array": ("total = np.zeros(16)", "", "self.total[:] += x; y = self.total"),
    "class array that returns": ("on = np.zeros(1)", "", "self.on[:] = 1 - self.on; y = self.on"),
    "class number": ("seen = 0", "", "type(self).seen += 1; y = self.seen"),
    "class constants": ("TAPS = np.ones(16); NAMES = ['a', {1: (None, 2.5)}]; TYPE = np.dtype('f4'); p = property()",
                        "", "y = x * self.TAPS"),
    "slots": ("__slots__ = 'total', 'unset'", "self.total = 0.0", "self.total += x[0]; y = self.total"),
    "moved axes": ("", "self.past = np.moveaxis(np.zeros((2, 40, 8), np.float32), 0, -1)",
                   "self.past[round] = x.reshape(8, 2); y = self.past.sum(axis=(0, 1))"),
    "gaps": ("", "self.past = np.zeros((40, 32), np.float32)[::-1, :16]", "self.past[round] = x; y = self.past.sum()"),
    "broadcast": ("", "self.last = np.zeros(1)", "y = self.last.sum(); self.last = np.broadcast_to(x, (9, 16))"),
    "large integer": ("", "self.total = 2**64 - 3", "self.total = -self.total * 2; y = self.total % 1001"),
    "one array twice": ("", "self.a = np.zeros(16); self.b = np.ones(16)",
                        "self.a += x; y = self.b + 0; self.b = self.a if round % 4 else self.a + 1"),
    "a part": ("", "self.a = np.zeros(32); self.b = self.a[8:24]", "self.b += x; y = self.a[:16]"),
    "input twice": ("", "self.a = self.b = x0", "y = self.b; self.b = self.a; self.a = self.a if round % 3 else x"),
    "a constant": ("", "self._zero = np.zeros(16); self.a = self.b = x0",
                   "y = self.a + self.b; self.a = self._zero; self.b = self._zero if round % 3 else x"),
    "a global": ("", "self.a = x0", "self.a += x; y = x0"),
    "long double": ("", "self.phase = np.longdouble(0); self.all = np.zeros(9000, np.clongdouble)",
                    "self.phase = self.phase + x[0]; self.all = self.all + self.phase; y = self.phase"),
    "a record": ("", "self.all = np.zeros(4, 'f8,f8'); self.one = self.all[3]",
                 "self.all['f0'] += x[:4]; y = self.one['f0']"),
    "padded record": ("", "self.last = np.zeros(9, np.dtype('u1,f8', align=True))",
                      "y = self.last['f1'][0] + 0; self.last.view(np.uint8)[1::16] = id(self) // 16 % 251; "
                      "self.last['f1'] = x[0]"),
}


def node_of(body, start, step):
    text = (f"import numpy as np, tidelock\nx0 = np.zeros(16)\n@tidelock.stage('s', inputs=float, ports=float)\n"
            f"class S:\n {body}\n def __init__(self, sizes): {start or 'pass'}\n"
            f" def step(self, round, inputs, ports): x = inputs[0]; {step}; ports[0][:np.size(y)] = y\n")
    return stages.Node("s.py", text, "s", {}, (128,), (128,))


class State(unittest.TestCase):
    def test_each_kind_comes_back_exactly_in_a_new_node_and_in_a_used_one(self):
        def run_from(first, node):
            return [(b"".join(node.save()), node.step(round, (noise[round].tobytes(),))[0].tobytes())
                    for round in range(first, len(noise))]

        noise = np.random.default_rng(1).normal(size=(12, 16))
        for kind, texts in STATES.items():
            with self.subTest(kind):
                wanted = run_from(0, used := node_of(*texts))
                for round, (saved, _) in enumerate(wanted):
                    for node in node_of(*texts), used:
                        node.restore(saved)
                        self.assertTrue(run_from(round, node) == wanted[round:], round)

    def test_plain_state_has_the_bytes_that_archives_hold(self):
        start = "self.n = 2**63; self.a = np.ones((300, 400)).T; self.f = np.float32(2)"
        node = node_of("TAPS = np.ones(4)", start, "y = 0")
        file = io.BytesIO()
        for line, value in (b"a array\n", np.ones((300, 400)).T), (b"f scalar\n", np.float32(2)), \
                (b"n number\n", 2**63):
            file.write(line)
            np.save(file, value)
        self.assertTrue(b"".join(node.save()) == file.getvalue())

    def test_a_large_array_is_not_copied_to_be_saved(self):
        node = node_of("", "self.ring = np.ones(1 << 20)", "y = 0")
        self.assertTrue(np.shares_memory(node.save()[-1], node.stage.ring))

    def test_what_could_change_unseen_in_the_class_is_refused_at_once(self):
        for value in "np.random.default_rng()", "(np.zeros(4),)", "{1: [np.zeros(2048)]}", "np.ma.zeros(4)", "iter([])":
            with self.assertRaisesRegex(RuntimeError, "S.kept cannot be saved.*_kept"):
                node_of(f"kept = {value}", "", "y = 0")
            node_of(f"_kept = {value}", "", "y = 0")

    def test_a_view_of_a_hidden_array_is_refused_at_once(self):
        with self.assertRaisesRegex(RuntimeError, "self.slot and self._ring share memory"):
            node_of("", "self._ring = np.zeros((8, 16)); self.slot = self._ring[0]", "y = 0")

    def test_a_list_of_the_class_is_refused_by_name_once_it_changes(self):
        node = node_of("events = []", "", "self.events.append(round); y = 0")
        node.step(0, (bytes(128),))
        with self.assertRaisesRegex(RuntimeError, "S.events cannot be saved"):
            node.save()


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

    def test_what_python_submitted_is_vouched_for_and_what_another_did_audits_confined(self):
        self.enterContext(mock.patch.dict(os.environ, XDG_CONFIG_HOME=str(self.folder / "own")))
        graph = Graph("g", plugins=[self.plugin], frame=4)
        graph.output("out", graph.node("own", "strict", mode="raise"))
        library = "--without-library", sysconfig.get_config_var("INSTSONAME")
        with LocalCluster(self.folder / "local") as cluster:
            cluster.submit(graph, rounds=300, rate="max")
            cluster.wait()
            for account in "own", "other":
                os.environ["XDG_CONFIG_HOME"] = str(self.folder / account)
                tidelock("export", "--dir", self.folder / "local", self.folder / f"{account}-archive", *library)
                done = attempt("audit", self.folder / f"{account}-archive")
                self.assertEqual("did not vouch" in done.stderr, account == "other", done.stderr)
                if "cannot confine" not in done.stderr:
                    self.assertEqual(done.stdout, b"identical\n", done.stderr)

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
                            (declared + " pass\n" + declared.replace("S:", "T: pass"), "S and T are both"),
                            (declared + " def __init__(self, sizes, x): pass\n def step(self): pass\n", "'x'")):
            (self.folder / "bad.py").write_text(text)
            with self.assertRaisesRegex(BadInput, words):
                build_plugin(self.folder / "bad.py")

    def test_each_stage_has_its_own_settings_and_the_file_can_still_be_imported(self):
        graph = Graph("g", plugins=[self.plugin], frame=4)
        for mode in "raise", "ignore":
            graph.output(f"out_{mode}", graph.node(mode, "strict", mode=mode))
        self.assertEqual(graph.reference("out_raise", 3, dtype=np.uint8)[:, 0].tolist(), [0, 1, 2])
        (self.folder / "own.py").write_text(STAGES)
        build_plugin(self.folder / "own.py")
        subprocess.run([sys.executable, "-c", "import own; assert own.Total and own.__file__.endswith('own.py')"],
                       cwd=self.folder, env=os.environ | {"PYTHONPATH": str(BUILD / "python")}, check=True)

    def test_it_runs_on_the_python_that_built_it_or_not_at_all(self):
        environment = self.folder / "environment"
        subprocess.run([sys.executable, "-m", "venv", "--without-pip", "--system-site-packages", environment],
                       check=True)
        (self.folder / "other.py").write_text(STAGES)
        subprocess.run([environment / "bin/python", "-m", "tidelock", self.folder / "other.py"], cwd=BUILD / "python",
                       check=True, capture_output=True)
        self.assertIn(sysconfig.get_config_var("LIBDIR").encode() + b"\0", (self.folder / "other.so").read_bytes())
        graph = Graph("g", plugins=[self.folder / "other.so"], frame=4)
        graph.output("out", graph.node("own", "strict", mode="raise"))
        graph.reference("out", 3, dtype=np.uint8)
        shutil.rmtree(environment)
        with self.assertRaisesRegex((BadInput, Failure), "was built for .*environment/bin/python"):
            graph.reference("out", 3, dtype=np.uint8)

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
