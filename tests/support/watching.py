"""A running `tidelock run`, for the tests of what watches one."""
import contextlib
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from support import program
from support.program import PROGRAM, ROOT, frozen_unnoticed, named

eventually = functools.partial(program.eventually, patience_s=60, ignoring=(OSError, subprocess.CalledProcessError))


def get(url, **headers):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(urllib.request.Request(url, headers=headers), timeout=10)


class WatchedRun(contextlib.ExitStack):
    """One logged feed, then hop0, hop1 and hop2, on three machines."""

    def __init__(self):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.dir = self.folder / "cluster"
        self.graph = graph = self.folder / "graph.toml"
        graph.write_bytes(subprocess.check_output([ROOT / "tools/graphs.py", "chain", "--hops=3", "--live", "--rate=200"]))
        log = self.folder / "run.log"
        self.process = self.start(PROGRAM, "run", graph, "--dir", self.dir, "--synthetic=1",
                                  stderr=self.enter_context(log.open("w")))
        self.page = eventually(lambda: re.search(r"watch it at (\S+)", log.read_text()))[1]
        eventually(lambda: self.status()["round"] > 100)

    def start(self, *command, **options):
        process = self.enter_context(subprocess.Popen(command, **options))
        self.callback(process.terminate)
        return process

    def call(self, *arguments):
        return subprocess.check_output([PROGRAM, *map(str, arguments), "--dir", self.dir])

    def status(self):
        return json.loads(self.call("status", "--json"))

    def add_runs(self):
        """`dusk`, which is done and has been closed, and then `west`, which goes on beside the first."""
        self.call("submit", self.graph, "--name", "dusk", "--synthetic", 1, "--rounds", 77)
        self.call("submit", self.graph, "--name", "west", "--synthetic", 2)
        eventually(lambda: self.open_runs() == ["chain", "west"])

    def open_runs(self):
        return [run["name"] for run in self.status()["open_runs"]]

    def lose_etcd(self):
        children = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()
        etcd = next(int(pid) for pid in children if Path("/proc", pid, "comm").read_text() == "etcd\n")
        os.kill(etcd, signal.SIGSTOP)
        shutil.rmtree(self.dir / "etcd")
        os.kill(etcd, signal.SIGKILL)

    def pid(self, kind, name):
        return eventually(lambda: named(self.status()[kind], name)["pid"])

    def kill(self, kind, name):
        os.kill(self.pid(kind, name), signal.SIGKILL)

    def await_blame(self, node, view):
        """Freezes the node twice, and waits for the text of `view` to say so: first unknown to its agent, then by a signal."""
        def blamed(why):
            return re.search(f"What holds it back\n *node {node} .*{why}", view())

        def blamed_as_frozen():
            os.kill(self.pid("nodes", node), signal.SIGSTOP)  # Again each time, since its agent replaces it after six seconds.
            return blamed("is frozen")
        with frozen_unnoticed(self.pid("nodes", node)):
            eventually(lambda: blamed(""))
        eventually(blamed_as_frozen)
