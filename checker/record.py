#!/usr/bin/env python3
"""Submits a graph to a cluster of agents, loads it with real clients, records all that they see, and judges that.

Inflict the faults from elsewhere while it runs. It needs Python 3.11's standard library, and gcc.
"""
import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import judge
from clients import Feeder, Journal, Reader, in_background
from shapes import Graph, Shape, draw

FOREVER = 1 << 60


def in_want(status):
    """What status says of logs that lack some of their redundancy."""
    return [problem for problem in status["problems"] if "redundancy" in problem or "copy of" in problem]


class Recorder:
    """For each feed an antenna that sends every round once, for each output a follower, status calls, and mischief."""

    def __init__(self, program, cluster_options, graph, folder, seed, patience_s=30, name="checked", past=None):
        self.cluster_options = cluster_options
        self.name = name  # Of the run.
        self.program, self.graph, self.patience_s, self.rng = program, graph, patience_s, random.Random(seed)
        self.journal = Journal(folder, graph, past)
        self.antennas, self.followers, self.visitors = {}, {}, []
        self.rounds = self.limit = None
        self.lead_s = 0  # How far the antennas run ahead of the schedule.
        self.status = None
        self.calm = False  # No mischief.
        self.followers_skip = False  # Whether one that trimming has overtaken starts again at the end.
        self._mischief = threading.Lock()
        self._over = threading.Event()
        self._held_until = dict.fromkeys(graph.feeds, 0)

    def on_cluster(self, verb):
        return [str(self.program), verb, *map(str, self.cluster_options)]

    def command(self, verb):
        return [*self.on_cluster(verb), "--run", self.name]

    def submit(self, machines, rounds=None, retain=None, pacing="elastic", like=None):
        """Without `rounds`, the run lasts until finish(). `like` names a run to take the graph from."""
        self.journal.note("submit", rounds=rounds, retain=retain, pacing=pacing)
        self.rounds, self.limit = rounds, rounds or FOREVER
        flags = {"name": self.name, "machines": machines, "rounds": rounds, "retain": retain, "pacing": pacing}
        self._submission = [*self.on_cluster("submit"), f"--like={like}" if like else self.journal.folder / "graph.toml",
                            *(f"--{flag}={value}" for flag, value in flags.items() if value)]
        subprocess.run(self._submission, check=True)

    def resume(self):
        """After a stop, which ends the followers."""
        self._await_clients(self.followers.values())
        self.journal.note("resume")
        subprocess.run(self._submission, check=True)
        self.limit = self.rounds or FOREVER
        for output, follower in self.followers.items():
            self._follow(output, follower.end)

    def branch(self, name):
        """After dismiss(): a recorder of another history of this run, whose record is the same up to now."""
        other = Recorder(self.program, self.cluster_options, Graph(self.graph.text), self.journal.folder / name,
                         self.rng.random(), self.patience_s, self.name, self.journal)
        other._submission, other.rounds = self._submission, self.rounds
        return other

    def _follow(self, output, first):
        self.followers[output] = Reader(self.journal, self.command, output, "follower", first, follow=True)

    def begin(self, first_voice=0):
        """Starts the clients, each where its log is known to have got to."""
        durable = self.journal.durable
        self.began = time.time() - max(durable[feed] for feed in self.graph.feeds) / self.graph.rate
        self._over.clear()
        for output in self.graph.outputs:
            self._follow(output, durable[output])
        for voice, feed in enumerate(self.graph.feeds, first_voice):
            self.antennas[feed] = Feeder(self.journal, self.command, feed, durable[feed], voice, "antenna")
        self._threads = [in_background(self._transmit, feed) for feed in self.graph.feeds]
        self._threads += [in_background(self._watch), in_background(self._make_mischief)]

    def due(self):
        return min(self.limit, int((time.time() - self.began + self.lead_s) * self.graph.rate))

    def _transmit(self, feed):
        while not self._over.wait(0.002):
            antenna = self.antennas[feed]
            if not antenna.running():
                antenna.end_input()
                if self.journal.durable[feed] >= self.limit or self._over.wait(0.05):
                    return
                # Only what was never acknowledged is sent again, so a loss cannot be papered over.
                self.antennas[feed] = Feeder(self.journal, self.command, feed, self.journal.durable[feed],
                                             antenna.voice, "antenna")
            elif antenna.sent >= self.limit:
                antenna.end_input()
            elif antenna.sent < (due := self.due()) and time.time() > self._held_until[feed]:
                antenna.send(min(due, antenna.sent + self.graph.up_to(256)))

    def _watch(self):
        while not self._over.wait(0.1):
            self.ask()
            for output, follower in self.followers.items():
                if self.followers_skip and not follower.running() and "trimmed" in follower.errors():
                    self._follow(output, self.journal.durable[output] - 1)

    def ask(self):
        asked = time.time()
        try:
            done = subprocess.run([*self.command("status"), "--json"], capture_output=True, timeout=3)
        except subprocess.TimeoutExpired:
            return None
        if done.returncode != 0:
            return None
        status = json.loads(done.stdout)
        if status["name"] not in ("", self.name):  # It has no name while etcd awaits a recovery.
            return self.expect("messages", "the run that status describes", self.name, status["name"])
        self.status = status
        if status["nodes"]:
            self.graph.run = status["run"]
        self.journal.note("status", asked=asked, status=status, load=os.getloadavg()[0])
        for log in status["inputs"] + status["outputs"]:
            self.journal.told(log["name"], log.get("acked", log.get("saved")))
        return status

    def _make_mischief(self):
        tricks = [self.reread, self.reread, self.read_the_end, self.read_the_end, self.follow_awhile, self.resend,
                  self.contradict, self.duel, self.leave_a_gap, self.send_scraps, self.kill_antenna]
        while not self._over.wait(self.rng.uniform(0.05, 0.3)):
            with self._mischief:
                if not self.calm and sum(visitor.running() for visitor in self.visitors) < 12:
                    self.rng.choice(tricks)(self.rng.choice(self.graph.feeds))

    def calm_down(self):
        with self._mischief:
            self.calm = True
        self._await_clients(self.visitors)

    @contextlib.contextmanager
    def undisturbed(self):
        self.calm_down()
        yield
        self.calm = False

    @contextlib.contextmanager
    def silence(self):
        """The antennas send nothing meanwhile, and afterwards go on at their usual rate."""
        since, self.began = time.time(), self.began + 1e6
        yield
        self.began += time.time() - since - 1e6

    def read(self, log, role, **how):
        self.visitors.append(reader := Reader(self.journal, self.command, log, role, **how))
        return reader

    def _visit(self, feed, role, first, end, rival=False, scraps=0):
        voice = len(self.graph.feeds) + next(self.journal.ids) if rival else self.antennas[feed].voice
        self.visitors.append(feeder := Feeder(self.journal, self.command, feed, first, voice, role))
        in_background(lambda: (feeder.send(end, scraps), feeder.end_input()))

    def _old_rounds(self, log, most):
        first = self.rng.randint(0, max(0, self.journal.durable[log] - 1))
        return first, min(self.journal.durable[log], first + self.rng.randint(1, self.graph.up_to(most)))

    def reread(self, feed):
        log = self.rng.choice([feed, *self.graph.outputs])
        first, end = self._old_rounds(log, 1000)
        self.read(log, "reread", first=first, to=end)

    def read_the_end(self, feed):
        log = self.rng.choice([feed, *self.graph.outputs])
        self.read(log, "the end", first=max(0, self.journal.durable[log] - self.graph.up_to(20)))

    def follow_awhile(self, _):
        log = self.rng.choice(list(self.graph.outputs))
        first = self.journal.durable[log] + self.rng.randint(0, rounds := self.graph.up_to(50))
        if first + rounds <= self.limit:
            self.read(log, "short follower", first=first, to=first + rounds, follow=True)

    def resend(self, feed):
        self._visit(feed, "resend", *self._old_rounds(feed, 100))

    def contradict(self, feed):
        self._visit(feed, "rival", *self._old_rounds(feed, 100), rival=True)

    def duel(self, feed):
        """A rival races the antenna for rounds that nobody has yet. Either may win each, but never both."""
        self._held_until[feed] = time.time() + self.rng.uniform(0, 0.04)
        first = self.rng.choice([self.antennas[feed].sent, self.journal.durable[feed]])
        end = first + self.rng.randint(1, self.graph.up_to(60))
        self._visit(feed, "rival", first, min(self.limit, end), rival=True)

    def leave_a_gap(self, feed):
        self._visit(feed, "gap", 1 << 40, (1 << 40) + 1)

    def send_scraps(self, feed):
        self._visit(feed, "scraps", *self._old_rounds(feed, 3), scraps=3)

    def kill_antenna(self, feed):
        self.antennas[feed].kill()

    def reached(self, logs):
        followed = {log: each.end if each.end > each.first else 0 for log, each in self.followers.items()}
        return [followed.get(log, self.journal.durable[log]) for log in logs]

    def await_rounds(self, target, why, logs=None):
        """Waits for as long as there is progress, so a slow host is no failure. The judge sees whether it got there."""
        logs = list(logs or self.graph.frame_bytes)
        target, least, since = min(target, self.limit), -1, time.time()
        while least < target and time.time() - since < self.patience_s:
            time.sleep(0.01)
            if (now := min(self.reached(logs))) > least:
                least, since = now, time.time()
        self.journal.note("awaited", why=why, logs=logs, target=target)
        return least >= target

    def await_status(self, wanted):
        """The first fresh status that is as wanted, or else the last."""
        deadline = time.time() + self.patience_s
        while not ((status := self.ask()) and wanted(status)) and time.time() < deadline:
            time.sleep(0.05)
        return status or self.status

    def await_redundancy(self):
        def lacking(status):
            return [(log["name"], log["one_copy"], log["no_copy"]) for log in status["inputs"] + status["outputs"]
                    if log["one_copy"] or log["no_copy"]] + in_want(status)
        self.expect("repair", "rounds that lack redundancy", [], lacking(self.await_status(lambda s: not lacking(s))))

    def expect(self, promise, what, expected, got):
        self.journal.note("expect", promise=promise, what=what, expected=expected, got=got)

    def await_standstill(self):
        """With the graph at rest, the nodes' rounds say what each link holds, whatever status claims that it holds."""
        seen = [None] * 8
        def resting(status):
            seen.append((status["rewinds"], [node["round"] for node in status["nodes"]]))
            down = {machine["name"] for machine in status["machines"] if not machine["up"]}
            return len(set(map(str, seen[-8:]))) == 1 and not any(node["machine"] in down for node in status["nodes"])
        if resting(status := self.await_status(resting)):
            self.journal.note("standstill", status=status)

    def finish(self, whole=True):
        """Lets the run end, reads everything again, and says whether it ended. If not `whole`, rounds were lost."""
        if not self.rounds:
            self.calm_down()
            self.limit = self.due() + self.graph.rate // 4
        if ended := self.await_rounds(self.limit, "the end of the run"):
            self.calm_down()
            if not self.rounds:
                self.await_standstill()
                subprocess.run(self.command("stop"), timeout=60)
            state = self.await_status(lambda status: status["state"] == "done")["state"]
            self.expect("progress", "the state at the end", "done", state)
            if whole:
                self.await_redundancy()
            self._await_clients([*self.followers.values(), *self.antennas.values()])
        self.read_everything()
        return ended

    def read_everything(self):
        firsts = {log["name"]: log["first"] for log in self.status["inputs"] + self.status["outputs"]}
        self._await_clients([self.read(log, "final", first=firsts.get(log, 0)) for log in self.graph.frame_bytes])

    def _await_clients(self, clients):
        ends, since = None, time.time()
        while any(client.running() for client in clients) and time.time() - since < self.patience_s:
            time.sleep(0.02)
            if (now := [client.end for client in clients]) != ends:
                ends, since = now, time.time()
        self.expect("progress", "clients that hang", [], [client.id for client in clients if client.running()])

    def dismiss(self):
        """Ends all clients, until begin()."""
        self._over.set()
        for _ in range(2):  # Killing them frees the threads, which may have started one more meanwhile.
            for client in [*self.antennas.values(), *self.followers.values(), *self.visitors]:
                client.kill()
            for thread in getattr(self, "_threads", []):
                thread.join(4)
        self.followers = {}

    def close(self):
        self.dismiss()
        self.journal.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--etcd", required=True)
    parser.add_argument("--key", required=True)
    parser.add_argument("--machines", type=int, default=3, help="agents to wait for")
    parser.add_argument("--rounds", type=int, default=120_000, help="the length of the run")
    parser.add_argument("--retain", type=int, help="rounds to keep; by default, all")
    parser.add_argument("--rate", type=int, default=2000, help="rounds per second")
    parser.add_argument("--feeds", type=int, default=3, help="input nodes")
    parser.add_argument("--mixers", type=int, default=8, help="mix nodes, 2 or more")
    parser.add_argument("--delay", type=int, default=128, help="links get up to this much delay, and as much room")
    parser.add_argument("--odd", action="store_true", help="odd frame sizes, tight links and a large state")
    parser.add_argument("--graph", type=Path, help="a graph of reference stages, instead of a random one")
    parser.add_argument("--calm", action="store_true", help="no rivals, resends or killed feeders: for timing gaps")
    parser.add_argument("--patience", type=float, default=60, help="seconds without progress before giving up")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="for the graph and the mischief")
    parser.add_argument("--record", type=Path, help="a folder for the record")
    parser.add_argument("--program", default=Path(__file__).resolve().parents[1] / "build/tidelock", help="tidelock")
    options = parser.parse_args()

    shape = Shape(options.rate, options.feeds, options.mixers, options.delay, options.odd)
    graph = Graph(options.graph.read_text()) if options.graph else draw(random.Random(options.seed), shape)
    folder = options.record or Path(tempfile.mkdtemp(prefix="record-"))
    recorder = Recorder(options.program, ["--etcd", options.etcd, "--key", options.key], graph, folder, options.seed,
                        options.patience)
    recorder.calm = options.calm
    try:
        recorder.submit(options.machines, options.rounds, options.retain)
        recorder.begin()
        print(f"seed {options.seed}, record in {folder}, running from {time.time():.1f}", flush=True)
        recorder.finish()
    finally:
        recorder.close()
    return judge.pronounce(folder)


if __name__ == "__main__":
    sys.exit(main())
