"""A running `tidelock run`, for the tests of what watches one."""
import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build")) / "tidelock"


def eventually(probe, patience_s=60):
    """The first true thing that `probe` returns."""
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, subprocess.CalledProcessError):
            if found := probe():
                return found
        time.sleep(0.1)
    raise AssertionError(f"it never happened; the last answer was {probe()!r}")


def get(url, **headers):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(urllib.request.Request(url, headers=headers), timeout=10)


class Run(contextlib.ExitStack):
    """One logged feed, then hop0, hop1 and hop2, on three machines."""

    def __init__(self):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.dir = self.folder / "cluster"
        graph = self.folder / "graph.toml"
        graph.write_bytes(subprocess.check_output([ROOT / "tools/graphs.py", "chain", "--hops=3", "--live", "--rate=200"]))
        log = self.folder / "run.log"
        self.start(PROGRAM, "run", graph, "--dir", self.dir, "--synthetic=1", stderr=self.enter_context(log.open("w")))
        self.page = eventually(lambda: re.search(r"watch it at (\S+)", log.read_text()))[1]
        eventually(lambda: self.status()["round"] > 100)

    def start(self, *command, **options):
        process = self.enter_context(subprocess.Popen(command, **options))
        self.callback(process.terminate)
        return process

    def status(self):
        return json.loads(subprocess.check_output([PROGRAM, "status", "--dir", self.dir, "--json"]))

    def kill(self, kind, name, number=signal.SIGKILL):
        pid = eventually(lambda: next(each["pid"] for each in self.status()[kind] if each["name"] == name))
        os.kill(pid, number)
