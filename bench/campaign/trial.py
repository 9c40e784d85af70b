"""One run of a graph on a fresh cluster. It uses only the command line, so it can measure any version."""
import contextlib
import json
import os
import re
import shlex
import socket
import subprocess
import sys
import threading
import time

import noise
import pacing
import report
import samples
import source
import usage
from antenna import STEP_S, Antenna
from host import PATIENCE_S, Host, sleep_until
from reader import Reader

# Acknowledgements go on while the graph lags. So flat out the antennas keep this near the reader, or they would take
# the network from the graph, and fill the disks.
LEAD_ROUNDS = 12_000
SENT_BY_A_HEAD = 2.3  # Times its feed: the shards, and what its node sends on.
LAST_LOOK_S = 0.3  # Before the antennas stop.
MANY_LINKS = 20_000  # To read them all would then hold up the coordinator, and this process's readers.
SPARSE_TRACE_S = 10
TOLD_EACH_SECOND = 10_000  # Hosts, of the reader's progress.
STRAGGLERS_S = 10  # After the end. A machine that has handed in no figures by then is lost.


class Schedule:
    """When the antennas have each round."""

    def __init__(self, options, rate, start):
        self.rate = None if rate == "max" else float(rate)
        self.start, self.counted_from = start, start + options.warm_up
        self.end = self.counted_from + options.seconds
        self.read = 0

    def allowed(self):
        elapsed = time.time() - self.start
        return 0 if elapsed < 0 else int(elapsed * self.rate) if self.rate else self.read + LEAD_ROUNDS

    def sampled_at(self, rounds):
        """An antenna does not wait, so time that a frame spends behind a full pipe counts too."""
        return self.start + rounds / self.rate if self.rate else time.time()

    def follow_reader(self, port):
        with socket.socket(type=socket.SOCK_DGRAM) as news:
            news.bind(("", port))
            while True:
                self.read = max(self.read, int(news.recv(32)))

    def tell_sources(self, pace: source.Pace) -> None:
        while time.time() < self.end:
            pace.allow(self.allowed())
            time.sleep(STEP_S)


class Trial(Host):
    def __init__(self, options):
        super().__init__(options)
        self.graph = options.graph.read_text()
        self.feeds, self.outputs = noise.frame_sizes(self.graph)
        self.has_many_links = self.graph.count("[[link]]") > MANY_LINKS
        self.has_fixed_senders = options.fixed_senders or options.remote

    def tidelock(self, *words):
        return [self.options.tidelock, *map(str, words), "--etcd", self.etcd, "--key", self.options.key]

    def status(self, *options, links=False):
        options += ("--no-links",) * (self.has_many_links and not links and "--no-links" not in options)
        return json.loads(subprocess.check_output(self.tidelock("status", "--json", *options)))

    def start_agent(self, *options):
        return self.start("agent", self.tidelock("agent", "--name", f"m{self.me}", "--dir", self.dir / "agent", *options,
                                                 "--listen", f"0.0.0.0:{self.port(self.me, 0)}", "--advertise", self.hosts[self.me]),
                          env=os.environ | {"CAMPAIGN_DIR": str(self.dir)})

    def write_graph_with_sources(self):
        def with_source(node):
            printer = shlex.join([sys.executable, os.path.abspath(source.__file__)])
            command = f'{printer} "$CAMPAIGN_DIR/{{run}}" {{node}} {self.feeds[node[1]]} {{from}} | tidelock feed --from {{from}} >/dev/null'
            return f"{node[0]}\nsource = {json.dumps(command)}"
        path = self.dir / "graph.toml"
        path.write_text(re.sub(r'name = "(.*)"\nstage = "input"', with_source, self.graph))
        return path

    def declared(self):
        if not self.options.declare:
            return []
        return ["--network-mbit", json.loads((self.options.out / f"{self.options.declare}-{self.me}.json").read_text())]

    def bandwidths(self):
        """Of the machines that may send an antenna."""
        measured = self.options.declare and json.loads((self.options.out / f"{self.options.declare}.json").read_text())["gbit_s"]
        return {each: sum(measured[each - 1]) if measured else 1 for each in self.machines if each not in self.options.victims}

    def start_own_agent(self):
        (self.dir / source.POOL_FILE).write_bytes(noise.pool(self.options.seed))
        if self.options.victim_coordinates:  # The first to come does, and the others succeed it in the order of their coming.
            time.sleep(0.4 * [*self.options.victims, self.me].index(self.me))
        return self.start_agent(*self.options.agent.split(), *self.declared())

    def take_part(self):
        self.send_antennas("night", self.start_own_agent())
        self.wait_for("over", patience_s=600)

    def send_antennas(self, run, agent, **patience):
        pool_fd = os.open(self.dir / source.POOL_FILE, os.O_RDONLY)
        orders = self.wait_for(f"{run}/start", **patience)
        schedule = Schedule(self.options, orders["rate"], orders["at"])
        if not schedule.rate:
            threading.Thread(target=schedule.follow_reader, args=[self.port(self.me, 1)], daemon=True).start()
        if not self.has_fixed_senders:
            threading.Thread(target=schedule.tell_sources, args=[source.Pace(self.dir / run)], daemon=True).start()
        antennas = [Antenna(self.start("feed", self.tidelock("feed", name), stdin=subprocess.PIPE, stdout=subprocess.PIPE),
                            name, self.feeds[name], pool_fd, schedule)
                    for name, sender in orders["senders"].items() if sender == self.me]
        freezes = [freeze for freeze in orders["freezes"] if freeze["machine"] == f"m{self.me}"]
        threading.Thread(target=pacing.inflict, args=[freezes], daemon=True).start()
        sampler = samples.HostSampler(self.hosts, self.dir, schedule.start, schedule.end)
        spent = usage.watch(schedule.counted_from, schedule.end, agent.pid)
        sleep_until(schedule.end + 1)
        waits = [wait for antenna in antennas for wait in antenna.all_waits_ms()]
        acks = [(second, round(gap, 3), round(wait, 3)) for antenna in antennas for second, (gap, wait) in antenna.worst.copy().items()]
        self.post(f"{run}/figures/{self.me}", spent | {"waits_ms": waits, "acks": acks, "samples": sampler.result()})

    def lead(self):
        if not self.options.victim_coordinates:
            self.start_agent("--coordinate-only")
        result, reader = self.observe("night", self.options.rate)
        self.save(result)
        print(report.describe(result), flush=True)
        if self.options.audit:
            self.audit_last(self.options.audit, reader.rounds())
        self.finish()

    def audit_last(self, rounds, end):
        subprocess.run(self.tidelock("stop"), check=True)
        began, end = time.time(), min(end, self.status()["round"])
        subprocess.run(self.tidelock("audit", "--run", "night", "--from", max(0, end - rounds), "--to", end), check=True)
        print(f"  audited in {time.time() - began:.1f} s", flush=True)

    def finish(self):
        self.post("over", True)
        time.sleep(1 + self.pause_s)  # For the others to hear of it.

    def observe(self, run, rate, on_end=lambda: None):
        """Gives the figures, and the reader that got least."""
        agents = len(self.hosts) - self.options.victim_coordinates
        graph = self.options.graph if self.has_fixed_senders else self.write_graph_with_sources()
        subprocess.run(self.tidelock("submit", graph, "--name", run, "--machines", agents, "--rate", rate,
                                     "--retain", self.options.retain, "--wait", PATIENCE_S, *self.options.submit.split()), check=True)
        status = self.status()
        senders = choose_senders(status, self.bandwidths(), self.options.remote) if self.has_fixed_senders else {}
        schedule = Schedule(self.options, rate, time.time() + 1.1 + 2 * self.pause_s)
        freezes = pacing.plan_freezes(self.options, status, schedule)
        self.post(f"{run}/start", {"at": schedule.start, "rate": rate, "senders": senders, "freezes": freezes})
        readers = {name: Reader(self.start("read", self.tidelock("read", name, "--follow"), stdout=subprocess.PIPE, bufsize=0), size)
                   for name, size in self.outputs.items()}
        events, looks = [], []
        threading.Thread(target=self.look_on, args=[events, looks, schedule, list(readers.values())], daemon=True).start()
        if not schedule.rate:
            threading.Thread(target=self.tell_progress, args=[readers.values(), schedule.end], daemon=True).start()
        sleep_until(schedule.counted_from)
        began = (time.time(), slowest_node(self.status()))
        trace_path = self.options.out / f"{self.options.name}-{run}.jsonl"
        with open(trace_path, "w") as file:
            self.start("trace", self.tidelock("trace", "--seconds", self.options.seconds - LAST_LOOK_S,
                                              *["--every", min(SPARSE_TRACE_S, self.options.seconds / 2)] * self.has_many_links), stdout=file)
        sleep_until(schedule.end - LAST_LOOK_S)
        asked_at, status = time.time(), self.status()
        sleep_until(schedule.end)
        on_end()
        machines = list(self.gather_figures(run, schedule.end + STRAGGLERS_S))
        status["links"] = status["links"] or self.status(links=True)["links"]
        slowest = min(readers.values(), key=Reader.rounds)
        seconds = [schedule.counted_from + second for second in range(int(self.options.seconds))] + [schedule.end]
        result = {"name": self.options.name, "graph": self.graph, "seed": self.options.seed, "rate": schedule.rate,
                  "slowest_node_rate": (slowest_node(status) - began[1]) / (asked_at - began[0]),
                  "started_at": schedule.start, "submit": self.options.submit,
                  "timeline": [(at - schedule.start, slowest.rounds_at(at)) for at in seconds],
                  "longest_gap_s": max(reader.longest_gap(schedule.counted_from, schedule.end) for reader in readers.values()),
                  "remote": self.options.remote, "senders": senders, "machines": machines, "status": status,
                  "start": schedule.start, "arrivals": slowest.arrivals, "events": events, "looks": looks,
                  "digests": {name: list(reader.digests) for name, reader in readers.items()}}
        result["clocks"] = pacing.clocks(trace_path.read_text(), status)
        if schedule.rate:
            output, reader = next(iter(readers.items()))
            result["latencies_ms"] = pacing.latencies_ms(reader, schedule, pacing.least_delay(self.graph, output))
            result["freezes"] = [pacing.aftermath(freeze, reader, schedule) for freeze in freezes]
        return result, slowest

    def gather_figures(self, run, until):
        for machine in self.machines:
            with contextlib.suppress(SystemExit):
                yield self.wait_for(f"{run}/figures/{machine}", max(0.1, until - time.time())) | {"host": machine}

    def look_on(self, events: list, looks: list, schedule: Schedule, readers: list[Reader]) -> None:
        """Status keeps only the latest events."""
        while time.time() < schedule.end:
            time.sleep(samples.PERIOD_S)
            with contextlib.suppress(subprocess.CalledProcessError):
                status = self.status("--no-links")
                events += [event for event in status["events"] if event not in events]
                looks.append(samples.look_at(status, schedule.start, [reader.rounds() for reader in readers]))

    def tell_progress(self, readers, until):
        addresses = [(socket.gethostbyname(self.hosts[machine]), self.port(machine, 1)) for machine in self.machines]
        with socket.socket(type=socket.SOCK_DGRAM) as news:
            while time.time() < until:
                for address in addresses:
                    news.sendto(b"%d" % min(reader.rounds() for reader in readers), address)
                time.sleep(max(0.01, len(addresses) / TOLD_EACH_SECOND))


def slowest_node(status):
    """Deep links that drain would flatter the reader's rate, but not this."""
    return min(node["round"] for node in status["nodes"])


def choose_senders(status, bandwidths, remote):
    """The machine that takes the feed in, if it may send. Or else where there is most to spare, and if possible none that stores or reads it."""
    placed = {node["name"]: node["machine"] for node in status["nodes"]}
    heads = [placed[feed["name"]] for feed in status["inputs"]]
    senders, load = {}, {machine: SENT_BY_A_HEAD * heads.count(f"m{machine}") for machine in bandwidths}
    for feed in status["inputs"]:
        takers, users = {*feed["machines"][:1], placed[feed["name"]]}, feed["machines"]
        sender = min(bandwidths, key=lambda machine: (f"m{machine}" in takers, (load[machine] + 1) / bandwidths[machine], f"m{machine}" in users))
        if not remote and (home := int(placed[feed["name"]][1:])) in bandwidths:
            sender = home
        senders[feed["name"]] = sender
        load[sender] += 1
    return senders


def run(options):
    with Trial(options) as trial:
        trial.lead() if trial.me == 0 else trial.take_part()
