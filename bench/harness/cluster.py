"""Real agents on this host, and the commands that talk to them."""
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from .settings import KEEP_LOGS, SCRATCH, TIDELOCK


class Clients:
    """The client commands, against any cluster."""

    def __init__(self, etcd, key):
        self.etcd, self.address = etcd, ["--etcd", etcd, "--key", str(key)]
        self.children = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()

    def call(self, *arguments):
        return subprocess.check_output([TIDELOCK, *map(str, arguments), *self.address])

    def spawn(self, *arguments, **pipes):
        self.children.append(subprocess.Popen([TIDELOCK, *map(str, arguments), *self.address], **pipes))
        return self.children[-1]

    def status(self):
        return json.loads(self.call("status", "--json"))


def reserve_port():
    """Bound but not listening, it lets etcd have its port, while the kernel offers that to nobody else."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return holder


class Cluster(Clients):
    """etcd and agents m0, m1, ... on this host, each in a process group of its own."""

    def __init__(self, machines, agent_options=()):
        self.root = Path(tempfile.mkdtemp(dir=SCRATCH.name))
        (self.root / "key").touch(0o600)
        (self.root / "key").write_bytes(os.urandom(32))
        self.ports = [reserve_port() for _ in range(2)]
        etcd, peer = (f"http://127.0.0.1:{port.getsockname()[1]}" for port in self.ports)
        super().__init__(etcd, self.root / "key")
        self.machines = [f"m{i}" for i in range(machines)]
        self.commands = {"etcd": ["etcd", "--data-dir", self.root / "etcd", "--listen-client-urls", etcd,
                                  "--advertise-client-urls", etcd, "--listen-peer-urls", peer]}
        for name in self.machines:
            self.commands[name] = [TIDELOCK, "agent", *self.address, "--name", name, "--dir", self.root / name,
                                   "--listen", "127.0.0.1:0", *agent_options]
        self.groups = {}

    def __enter__(self):
        for name in self.commands:
            self.start(name)
        while len(self.status()["machines"]) < len(self.machines):
            time.sleep(0.1)
        return self

    def __exit__(self, *_):
        super().__exit__()
        for name in self.groups:
            self.signal(name, signal.SIGKILL)
        for name in list(self.groups):
            self.kill(name)
        for port in self.ports:
            port.close()
        if KEEP_LOGS:
            os.makedirs(KEEP_LOGS, exist_ok=True)
            for log in self.root.glob("*.log"):
                shutil.copy(log, KEEP_LOGS)
        shutil.rmtree(self.root, ignore_errors=True)

    def start(self, name):
        with open(self.root / f"{name}.log", "ab") as log:
            self.groups[name] = subprocess.Popen(self.commands[name], stdout=log, stderr=log, start_new_session=True)

    def add(self, name):
        """One more machine, like the first. Returns once it has joined."""
        like = {"m0": name, self.root / "m0": self.root / name}
        self.commands[name] = [like.get(word, word) for word in self.commands["m0"]]
        self.machines.append(name)
        self.start(name)
        while name not in (machine["name"] for machine in self.status()["machines"]):
            time.sleep(0.1)

    def signal(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.groups[name].pid, number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        self.groups.pop(name).wait()

    def processes(self):
        """Each process of each machine: its pid, and the fields of /proc/PID/stat from its state on."""
        leaders = {self.groups[name].pid for name in self.machines if name in self.groups}
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                fields = path.read_text().rpartition(")")[2].split()
                if int(fields[2]) in leaders:
                    yield int(path.parent.name), fields

    def cpu_seconds(self):
        """Of the agents and their children, living or reaped."""
        return sum(int(ticks) for _, fields in self.processes() for ticks in fields[11:15]) / os.sysconf("SC_CLK_TCK")

    def memory_bytes(self):
        """Shared pages are counted once."""
        total = 0
        for pid, _ in self.processes():
            with contextlib.suppress(OSError, IndexError):
                total += 1024 * int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
        return total
