"""What the command line's tests share: a scratch folder, the program, and runs in the background."""
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build")) / "tidelock"
PATIENCE_S = int(os.environ.get("TIDELOCK_PATIENCE_S", 90))

CHAIN = """
name = "chain"
rate = 2000
defaults = { frame = 64 }
node = [{ name = "dish", stage = "input", machine = "m0" }, { name = "sum", stage = "mix", params = { seed = 1 }, machine = "m1" }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
"""


def attempt(*arguments, **options):
    options.setdefault("input", b"")
    done = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, timeout=PATIENCE_S, **options)
    done.stderr = done.stderr.decode(errors="replace")
    return done


def tidelock(*arguments, **options):
    """The standard output of a command that must succeed."""
    done = attempt(*arguments, **options)
    assert done.returncode == 0, f"{arguments}: {done.stderr}"
    return done.stdout


def eventually(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return result


def named(entries, name):
    return next(entry for entry in entries if entry["name"] == name)


def build_plugin(path, *flags):
    """The stages of faulty_stages.cpp."""
    path.parent.mkdir(exist_ok=True)
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", *flags, "-o", path,
                    Path(__file__).with_name("faulty_stages.cpp")], check=True)
    return path


class Run:
    """`tidelock run`, in the background."""

    def __init__(self, graph, folder, *options, program=PROGRAM):
        self.dir = folder
        self.process = subprocess.Popen([program, "run", graph, "--dir", folder, *map(str, options)],
                                        stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    def status(self):
        done = attempt("status", "--dir", self.dir, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def wait_until(self, condition):
        def look():
            assert self.process.poll() is None, self.process.stderr.read()
            status = self.status()
            return status and status["outputs"] and all(node["pid"] for node in status["nodes"]) and condition(status) and status
        return eventually(look)

    def wait_for_round(self, round):
        return self.wait_until(lambda status: all(output["saved"] >= round for output in status["outputs"]))

    def kill_machine_of(self, node):
        status = self.wait_until(lambda status: True)
        os.killpg(named(status["machines"], named(status["nodes"], node)["machine"])["pid"], signal.SIGKILL)

    def access(self):
        return "--etcd", (self.dir / "etcd.url").read_text().strip(), "--key", self.dir / "key"

    def leave_cluster_idle(self):
        """Ends the observation with `run` frozen, so that the agents stay."""
        self.process.send_signal(signal.SIGSTOP)
        tidelock("stop", *self.access())
        return self.access()

    def finish(self):
        """Its exit code and what it said."""
        said = self.process.communicate(timeout=PATIENCE_S)[1]
        return self.process.returncode, said

    def close(self):
        self.process.kill()
        self.process.communicate()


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
