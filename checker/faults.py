"""What the nemesis can do to a lab. A fault that lasts is a context manager, and is undone on the way out."""
import itertools
import os
import resource
import signal
import subprocess
import threading
import time
from collections import namedtuple
from contextlib import ExitStack, contextmanager, suppress

from clients import in_background
from disks import TRAILER_BYTES, flip_bit
from lab import CLIENTS
from search import search
from shards import WHOLE, Piece, decode, encode, worth

# An output can be ahead of its feeds by the delays on the way, so only rounds beyond that prove that input flows.
MARGIN_ROUNDS = 300
MIRRORS = 3  # A feed on more machines than this is coded, with three shards to spare.

Stock = namedtuple("Stock", "frame copies")  # A round as it was on the disks, before any harm.


class Stuck(Exception):
    """There is no point in going on. The record says why."""


def names(servers):
    return " ".join(server.name for server in servers)


def entry(status, log):
    return next(each for each in status["inputs"] + status["outputs"] if each["name"] == log)


class Nemesis:
    def __init__(self, lab, recorder, rng):
        self.lab, self.recorder, self.rng = lab, recorder, rng
        self.graph, self.journal = recorder.graph, recorder.journal
        self.last = "the start"
        self.lost = {}  # For each log, the rounds that a scenario has destroyed, as status must list them.
        self.drained = set()
        self._searches = itertools.count(1)

    def announce(self, what):
        self.last = what
        self.journal.note("fault", what=what)

    def pause(self, most_s):
        time.sleep(self.rng.uniform(0, most_s))

    def eventually(self, holds):
        deadline = time.time() + 2 * self.recorder.patience_s
        while not holds() and time.time() < deadline:
            time.sleep(0.2)
        return holds()

    def flows(self, logs=None):
        """Demands progress on rounds that were not yet sent."""
        if not self.recorder.await_rounds(self.recorder.due() + self.graph.up_to(MARGIN_ROUNDS), self.last, logs):
            raise Stuck

    def settle(self):
        """Demands progress, every running machine back and full redundancy for all that is not lost."""
        self.flows()
        running = sorted(machine.name for machine in self.lab.machines if machine.process)
        def state(status):
            logs = status["inputs"] + status["outputs"]
            return [sorted(machine["name"] for machine in status["machines"] if machine["up"]),
                    [log for log in logs
                     if log["one_copy"] or log["no_copy"] != self.lost.get(log["name"], []) or not log["open"]] +
                    [problem for problem in status["problems"] if "full redundancy" in problem]]
        got = state(self.recorder.await_status(lambda status: state(status) == [running, []]))
        self.recorder.expect("repair", f"machines up, and logs in want, after {self.last}", [running, []], got)
        if got != [running, []]:
            raise Stuck

    def status(self):
        return self.recorder.await_status(lambda status: status["nodes"])

    def coordinator(self):
        return self.lab.machine(self.status()["coordinator"])

    def holders(self, log):
        return [self.lab.machine(name) for name in entry(self.status(), log)["machines"]]

    def workers(self):
        return [machine for machine in self.lab.machines
                if "--coordinate-only" not in machine.command and machine.process and machine not in self.drained]

    def enough_to_lose(self, log):
        """So many of its machines that the others cannot give back its newest rounds."""
        holders = self.holders(log)
        return self.rng.sample(holders, min(len(holders), MIRRORS + 1))

    def victim(self):
        """Mostly a machine that matters."""
        return self.rng.choice([self.coordinator(), *self.holders(self.rng.choice(self.graph.feeds))[:2],
                                self.holders(self.rng.choice(list(self.graph.outputs)))[0]])

    def order(self, *words, needless=None):
        """Runs an operator's command. It may be refused while machines look down, but must succeed in the end,
        unless it is refused with the words `needless`."""
        self.announce(" ".join(words))
        deadline, outcome = time.time() + 2 * self.recorder.patience_s, "no answer"
        with suppress(subprocess.TimeoutExpired):
            while time.time() < deadline:
                done = subprocess.run([*self.recorder.command(words[0]), *words[1:]], capture_output=True, text=True,
                                      timeout=deadline - time.time())
                if done.returncode == 0 or (done.returncode == 2 and needless and needless in done.stderr):
                    return
                outcome = done.stderr
                if done.returncode != 2 or "add one first" not in outcome:
                    break
                time.sleep(0.2)
        self.recorder.expect("progress", self.last, "success", outcome)
        raise Stuck

    def signal_nodes(self, nodes, number):
        groups = {machine.process.pid for machine in self.lab.machines if machine.process}
        hit = []
        for node in nodes:
            with suppress(ProcessLookupError):
                if node["pid"] and os.getpgid(node["pid"]) in groups:
                    os.kill(node["pid"], number)
                    hit.append(node)
        return hit

    def kill_nodes(self, chosen, status=None):
        nodes = [node for node in (status or self.status())["nodes"] if node["name"] in chosen]
        self.announce("kill node " + " ".join(chosen))
        return self.signal_nodes(nodes, signal.SIGKILL)

    @contextmanager
    def frozen_nodes(self, chosen):
        nodes = [node for node in self.status()["nodes"] if node["name"] in chosen]
        self.announce("freeze node " + " ".join(chosen))
        self.signal_nodes(nodes, signal.SIGSTOP)
        yield
        self.signal_nodes(nodes, signal.SIGCONT)

    def kill(self, server):
        if (code := server.kill()) is not None:
            self.recorder.expect("isolation", f"the exit code of {server.name}, which nobody killed", None, code)

    @contextmanager
    def killed(self, *servers, why="kill"):
        self.announce(f"{why} {names(servers)}")
        for server in servers:
            server.signal(signal.SIGSTOP)
        for server in servers:
            self.kill(server)
        yield
        servers = [server for server in servers if server in self.lab.machines + self.lab.members]
        self.announce(f"start {names(servers)}")
        for server in servers:
            server.start()

    @contextmanager
    def frozen(self, *servers):
        self.announce(f"freeze {names(servers)}")
        for server in servers:
            server.signal(signal.SIGSTOP)
        yield
        self.announce(f"thaw {names(servers)}")
        for server in servers:
            server.signal(signal.SIGCONT)

    @contextmanager
    def stuttering(self, machine, stands_s, runs_s):
        def stutter():
            while not cured.wait(runs_s):
                machine.signal(signal.SIGSTOP)
                time.sleep(stands_s)
                machine.signal(signal.SIGCONT)
        self.announce(f"freeze {machine.name} for {stands_s:.2f} s in every {stands_s + runs_s:.2f}")
        cured = threading.Event()
        thread = in_background(stutter)
        try:
            yield
        finally:
            cured.set()
            thread.join()
        self.announce(f"cure {machine.name}")

    @contextmanager
    def powerless(self, *servers):
        """Where the disks are ext4, they lose what was not synced."""
        machines = [server for server in servers if server in self.lab.machines]
        for server in servers:
            server.signal(signal.SIGSTOP)
        for machine in machines:
            machine.disk.cut_power()
        with self.killed(*servers, why="cut the power of"):
            for machine in machines:
                machine.disk.restore_power()
            yield

    @contextmanager
    def filtered(self, what, servers, incoming=None, outgoing=None):
        self.announce(what)
        with ExitStack() as stack:
            for server in servers:
                stack.enter_context(self.lab.firewall(server, incoming, outgoing))
            yield
            self.announce(f"heal {names(servers)}")

    def cut(self, side, others, hears=False, speaks=False, clients=False):
        hosts = ", ".join([server.host for server in others if server not in side] + [CLIENTS] * clients)
        way = "one way (it hears) " * hears + "one way (it speaks) " * speaks
        whom = names(server for server in others if server not in side) + " clients" * clients
        return self.filtered(f"cut {names(side)} {way}from {whom.strip()}", side,
                             None if hears else f"ip saddr {{ {hosts} }} drop",
                             None if speaks else f"ip daddr {{ {hosts} }} drop")

    def isolated(self, server, **ways):
        return self.cut([server], self.lab.machines + self.lab.members, clients=True, **ways)

    def lossy(self, machine):
        return self.filtered(f"lose 10% of packets to {machine.name}", [machine], "numgen random mod 10 == 0 drop")

    def resetting(self, machine):
        return self.filtered(f"reset connections to {machine.name} at random", [machine],
                             "ip protocol tcp numgen random mod 300 == 0 reject with tcp reset")

    def unreachable(self, machine):
        return self.filtered(f"refuse new connections to {machine.name}", [machine],
                             "tcp flags & (syn|ack) == syn drop")

    @contextmanager
    def full(self, *machines):
        self.announce(f"fill the disk of {names(machines)}")
        for machine in machines:
            machine.disk.fill()
        yield
        self.announce(f"make room on {names(machines)}")
        for machine in machines:
            machine.disk.make_room()

    @contextmanager
    def slow_disk(self, machine, delay_ms):
        self.announce(f"delay each sync of {machine.name} by {delay_ms} ms")
        machine.sabotage.sync_delay_ms = delay_ms
        try:
            yield
        finally:
            machine.sabotage.sync_delay_ms = 0
        self.announce(f"cure the disk of {machine.name}")

    @contextmanager
    def unreadable(self, *machines):
        self.announce(f"fail every read of {names(machines)}")
        for machine in machines:
            machine.sabotage.reads_fail = True
        yield
        self.announce(f"cure the disk of {names(machines)}")
        for machine in machines:
            machine.sabotage.reads_fail = False
        self.revive(machines)

    @contextmanager
    def short_of_descriptors(self, machine):
        self.announce(f"let the agent of {machine.name} open nothing more")
        pid = machine.process.pid
        usual, in_use = resource.prlimit(pid, resource.RLIMIT_NOFILE), len(os.listdir(f"/proc/{pid}/fd"))
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (self.rng.randint(in_use // 2, in_use), usual[1]))
        yield
        self.announce(f"give {machine.name} its descriptors back")
        with suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
        self.revive([machine])

    def revive(self, machines):
        """Starts the agents that have given up with a message, as their supervisor would. A crash is not excused."""
        time.sleep(0.5)
        for machine in (machine for machine in machines if machine.process.poll() in (1, 2)):
            self.announce(f"start {machine.name}, which gave up")
            machine.kill()
            machine.start()

    def pieces(self, log, round_, is_kept=lambda disk, file, offset, data: True):
        return {Piece(machine.name, file.epoch, file.shard, file.k): record[:-TRAILER_BYTES]
                for machine in self.lab.machines for file, offset, record in machine.disk.records(self.graph, log, round_)
                if is_kept(machine.disk, file, offset, record)}

    def copies(self, log, round_, frame, **which):
        """How many whole copies the disks' sound records of this round are as good as."""
        return worth(frozenset(piece for piece, data in self.pieces(log, round_, **which).items()
                               if data == encode([frame], piece.shard, piece.k)))

    def take_stock(self, log, rounds):
        stock = {}
        for round_ in rounds:
            pieces = self.pieces(log, round_)
            last = max(pieces, key=lambda piece: piece.epoch)  # Earlier epochs may have what was never acknowledged.
            shards = {piece.shard: data for piece, data in pieces.items() if piece.epoch == last.epoch}
            frame = shards.get(WHOLE) or decode(shards, last.k, self.graph.frame_bytes[log])
            # A machine that was replaced may have one more, and delete it.
            stock[round_] = Stock(frame, min(self.copies(log, round_, frame), MIRRORS + (WHOLE not in shards)))
        return stock

    def damage(self, machines, log, rounds):
        """Flips a bit in each of these machines' records of these rounds, and returns the stock of those that it hit."""
        stock, hit = self.take_stock(log, rounds), {}
        for machine in machines:
            for round_ in rounds:
                for file, offset, record in machine.disk.records(self.graph, log, round_):
                    hit[round_] = stock[round_]
                    flip_bit(file.path, offset + self.rng.randrange(len(record) - TRAILER_BYTES), self.rng.randrange(8))
        return hit

    def damage_checkpoints(self, machine):
        for path in machine.disk.checkpoints():
            if (size := path.stat().st_size) and self.rng.random() < 0.7:
                flip_bit(path, self.rng.randrange(size))
            else:
                os.truncate(path, size // 2)

    def tear_tails(self, machine, cut=False):
        """Adds rubbish to the end of each log, as an unfinished write would. With `cut`, takes some off first."""
        for log in self.graph.frame_bytes:
            for file in machine.disk.log_files(self.graph, log)[-1:]:
                with open(file.path, "r+b") as opened:
                    size = opened.seek(0, os.SEEK_END)
                    opened.seek(opened.truncate(max(0, size - cut * self.rng.randrange(20 * file.record_bytes))))
                    rubbish = self.rng.choice([bytes, self.rng.randbytes])
                    opened.write(rubbish(self.rng.randrange(3 * file.record_bytes)))

    def audit(self, why, redundant=(), machines=None):
        """Records every frame on every disk, for the judge to count copies. The machines must be stopped.

        The `redundant` logs are owed all that so many `machines` can give.
        """
        occasion = f"{why}, search {next(self._searches)}"
        self.journal.note("redundant", why=occasion, logs=list(redundant), machines=machines)
        for machine in self.lab.machines:
            search(machine.disk.folder, self.graph, machine.name, occasion, self.journal.folder)
