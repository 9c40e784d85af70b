"""What the benchmarks share: a cluster of real agents, clients that note when things happen, and the right bytes."""
import contextlib
import functools
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TIDELOCK = os.path.abspath(os.environ.get("TIDELOCK", ROOT / "build/tidelock"))
SEED = int(os.environ.get("SEED", random.randrange(10**9)))  # New data each time, unless asked otherwise.
SCRATCH = tempfile.TemporaryDirectory(prefix="tidelock-bench-")

signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # So that clusters are ended on the way out.


class Graph:
    """A graph file of reference stages, and what its outputs must be when its feeds are synthetic."""

    def __init__(self, text):
        self.path = Path(tempfile.mkdtemp(dir=SCRATCH.name)) / "graph.toml"
        self.path.write_text(text)
        spec = tomllib.loads(text)
        defaults = {"delay": 32, "frame": 4096} | spec.get("defaults", {})
        self.nodes = spec["node"]
        self.links = [defaults | link for link in spec.get("link", [])]
        self.outputs = {output["name"]: defaults | output for output in spec["output"]}
        ports = {port["from"]: port["frame"] for port in [*self.links, *self.outputs.values()]}
        self.feeds = {node["name"]: (position, ports[node["name"]])
                      for position, node in enumerate(self.nodes) if node["stage"] == "input"}

    @staticmethod
    def generate(arguments):
        """From tools/graphs.py, such as "observatory --feeds 8 --live"."""
        command = [sys.executable, ROOT / "tools/graphs.py", *arguments.split(), "--seed", str(SEED)]
        return Graph(subprocess.check_output(command, text=True))

    def right_bytes(self, output, rounds, threads=None):
        """A process that prints them."""
        position = {node["name"]: i for i, node in enumerate(self.nodes)}
        rows = [(rounds, len(self.nodes), len(self.links) + len(self.outputs), len(self.links) + list(self.outputs).index(output))]
        for i, node in enumerate(self.nodes):
            params = {"seed": (SEED + i) % 2**32, "pages": 1, "work": 0} | node.get("params", {})
            rows.append((int(node["stage"] == "mix"), params["seed"], params["pages"], params["work"]))
        rows += [(position[link["from"]], position[link["to"]], link["delay"], link["frame"] // 4) for link in self.links]
        rows += [(position[port["from"]], -1, 0, port["frame"] // 4) for port in self.outputs.values()]
        environment = os.environ | {"OMP_WAIT_POLICY": "passive"} | ({"OMP_NUM_THREADS": str(threads)} if threads else {})
        process = subprocess.Popen([oracle()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        with process.stdin:
            process.stdin.write("\n".join(" ".join(map(str, row)) for row in rows).encode())
        return process

    @functools.cache
    def right_digest(self, output, rounds):
        with self.right_bytes(output, rounds) as process:
            return hashlib.file_digest(process.stdout, "sha256").hexdigest()


@functools.cache
def oracle():
    program = Path(SCRATCH.name) / "oracle"
    subprocess.run(["g++", "-O3", "-std=c++20", "-march=native", "-fopenmp", "-Wno-psabi", ROOT / "bench/oracle.cpp", "-o", program], check=True)
    return program


class Clients:
    """The client commands, against any cluster."""

    def __init__(self, etcd, key):
        self.address = ["--etcd", etcd, "--key", str(key)]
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
        if logs := os.environ.get("KEEP_LOGS"):
            os.makedirs(logs, exist_ok=True)
            for log in self.root.glob("*.log"):
                shutil.copy(log, logs)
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


class Reader(threading.Thread):
    """Follows an output. `arrivals` are (time, rounds so far)."""

    def __init__(self, clients, graph, output, rounds):
        super().__init__(daemon=True)
        self.graph, self.output, self.rounds = graph, output, rounds
        self.process = clients.spawn("read", output, "--follow", "--to", rounds, stdout=subprocess.PIPE, bufsize=0)
        self.digest, self.arrivals = hashlib.sha256(), []
        self.start()

    def run(self):
        total, frame = 0, self.graph.outputs[self.output]["frame"]
        while chunk := self.process.stdout.read(1 << 20):
            total += len(chunk)
            self.arrivals.append((time.monotonic(), total // frame))
            self.digest.update(chunk)

    def seen(self):
        return self.arrivals[-1][1] if self.arrivals else 0

    def wait_for(self, rounds, patience_s=120):
        since = time.monotonic()
        while self.seen() < rounds:
            silent_s = time.monotonic() - max(since, self.arrivals[-1][0] if self.arrivals else 0)
            if silent_s > patience_s or (not self.is_alive() and self.seen() < rounds):
                raise RuntimeError(f"output {self.output} stopped at round {self.seen()}")
            time.sleep(0.005)

    def check(self):
        self.wait_for(self.rounds)
        self.join()
        if self.digest.hexdigest() != self.graph.right_digest(self.output, self.rounds):
            raise RuntimeError(f"output {self.output} has WRONG BYTES (SEED={SEED})")

    def rate(self):
        """Rounds per second, leaving out the first fifth."""
        steady = [arrival for arrival in self.arrivals if arrival[1] >= self.seen() // 5]
        (start, first), (end, last) = steady[0], steady[-1]
        return (last - first) / (end - start)

    def longest_gap(self, start=0, end=float("inf")):
        """In seconds, among the gaps that overlap the time from `start` to `end`."""
        times = [at for at, _ in self.arrivals]
        return max((b - a for a, b in zip(times, times[1:]) if b >= start and a <= end), default=0)


class Antenna:
    """Pipes a feed's synthetic bytes into `feed` at a steady rate. `sent` and `acked` are (time, rounds so far)."""

    def __init__(self, clients, graph, name, rounds, rate):
        position, self.frame = graph.feeds[name]
        noise = Graph(f'[[node]]\nname = "n"\nstage = "noise"\nparams = {{ seed = {(SEED + position) % 2**32} }}\n'
                      f'[[output]]\nname = "n"\nfrom = "n"\nframe = {self.frame}\n')
        self.source = subprocess.Popen([TIDELOCK, "reference", noise.path, "--rounds", str(rounds), "--output", "n"],
                                       stdout=subprocess.PIPE)
        clients.children.append(self.source)
        self.feed = clients.spawn("feed", name, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.rate, self.sent, self.acked = rate, [], []
        for job in (self.send, self.listen):
            threading.Thread(target=job, daemon=True).start()

    def send(self):
        start, count = time.monotonic(), 0
        with contextlib.suppress(BrokenPipeError), self.feed.stdin:
            while chunk := self.source.stdout.read(self.frame * max(1, self.rate // 400)):
                count += len(chunk) // self.frame
                self.sent.append((time.monotonic(), count))
                self.feed.stdin.write(chunk)
                self.feed.stdin.flush()
                time.sleep(max(0, start + count / self.rate - time.monotonic()))

    def listen(self):
        for line in self.feed.stdout:
            self.acked.append((time.monotonic(), int(line.split()[1])))


def delays(before, after, step=20):
    """For every `step`th round past the first tenth, how long after one (time, rounds) record the other had it."""
    result, i, j = [], 0, 0
    end = min(before[-1][1], after[-1][1])
    for round_ in range(end // 10, end, step):
        while before[i][1] <= round_:
            i += 1
        while after[j][1] <= round_:
            j += 1
        result.append(after[j][0] - before[i][0])
    return result


def percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


class Observation:
    """Submits a graph and follows every output. With `antennas`, feeds come from paced clients of its own."""

    def __init__(self, clients, graph, rounds, *options, machines=None, rate="max", antennas=False):
        oracle()
        self.clients, self.rounds = clients, rounds
        asked = time.monotonic()
        clients.call("submit", graph.path, "--rounds", rounds, "--rate", rate, "--machines", machines or len(clients.machines),
                     *(() if antennas else ("--synthetic", SEED)), *options)
        self.started = time.monotonic()
        self.start_up_s = self.started - asked
        self.antennas = [Antenna(clients, graph, name, rounds, rate) for name in graph.feeds if antennas]
        self.readers = [Reader(clients, graph, output, rounds) for output in graph.outputs]
        self.reader = self.readers[0]

    def finish(self):
        """Waits for the end, and checks every byte and every bound."""
        for reader in self.readers:
            reader.wait_for(self.rounds)
        self.seconds = time.monotonic() - self.started
        self.status = self.clients.status()
        for reader in self.readers:
            reader.check()
        if any(link["peak"] > link["bound"] for link in self.status["links"]):
            raise RuntimeError("a link held MORE THAN ITS BOUND")
        return self
