"""A running graph, with clients that note when each round was sent, acknowledged and read."""
import contextlib
import hashlib
import subprocess
import threading
import time

from .graph import Graph, oracle
from .settings import SEED, TIDELOCK


class Reader(threading.Thread):
    """Follows an output. `arrivals` is a timeline."""

    def __init__(self, clients, graph, output, rounds, *options):
        super().__init__(daemon=True)
        self.graph, self.output, self.rounds = graph, output, rounds
        self.process = clients.spawn("read", output, "--follow", "--to", rounds, *options, stdout=subprocess.PIPE, bufsize=0)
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


class Antenna:
    """Pipes a feed's synthetic bytes into `feed` at a steady rate. `sent` and `acked` are timelines."""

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
