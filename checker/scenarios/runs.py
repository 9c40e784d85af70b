"""Several runs on one cluster, their deletion, and an etcd that is lost or put back."""
import json
import subprocess
import time
from contextlib import ExitStack, contextmanager

from faults import Nemesis, Stuck, entry, names
from record import Recorder
from scenarios.quorums import destroy, two_of
from scenarios.storms import squall
from scenarios.story import black_out, coded, scenario, survive
from shapes import Graph, Shape, draw


@contextmanager
def another_run(n, name, like=False):
    """Yields a nemesis for a run with a graph, clients and a record of its own. It must end inside the `with`.

    With `like`, it is submitted as a copy of n's run.
    """
    graph = Graph(n.graph.text) if like else draw(n.rng, Shape(n.graph.rate // 2, feeds=2, mixers=3))
    recorder = Recorder(n.recorder.program, n.lab.cluster_options, graph, n.journal.folder / name, n.rng.random(),
                        name=name)
    other = Nemesis(n.lab, recorder, n.rng)
    try:
        n.announce(f"submit {name}")
        recorder.submit(2, like=n.recorder.name if like else None)
        recorder.begin()
        other.settle()
        yield other
    except Stuck:
        recorder.read_everything()
        raise
    finally:
        recorder.close()


def attempt(n, verb, *words):
    n.announce(" ".join(map(str, [verb, *words])))
    return subprocess.run([*n.recorder.on_cluster(verb), *words], capture_output=True, text=True,
                          timeout=2 * n.recorder.patience_s)


def expect_runs(n, **states):
    def listed():
        done = subprocess.run([*n.recorder.on_cluster("runs"), "--json"], capture_output=True)
        return done.returncode or {run["name"]: run["state"] for run in json.loads(done.stdout)}
    n.eventually(lambda: listed() == states)
    n.recorder.expect("kept", f"the runs after {n.last}", states, listed())


def files_of(n):
    return {path: path.stat().st_size for machine in n.lab.machines for log in n.graph.frame_bytes
            for path in (file.path for file in machine.disk.log_files(n.graph, log))}


def expect_room_freed(n, deleted):
    def left():
        return [str(path) for machine in n.lab.machines
                for path in machine.disk.folder.glob(f"runs/{deleted.graph.run}/*/*")]
    n.eventually(lambda: not left())
    n.recorder.expect("repair", f"files of {deleted.recorder.name}, which is deleted", [], left())


def expect_whole(ended):
    """An ended run is mended like a live one, and status says when it has been."""
    ended.recorder.await_redundancy()
    ended.recorder.read_everything()


@coded()
@scenario(machines=4)
def subarrays(n):
    """Three runs go at once. A stage's failure rewinds only its own, and one that ends disturbs no other."""
    n.settle()
    with another_run(n, "north") as north, another_run(n, "south") as south:
        def fortunes():
            return [(status["rewinds"], [node["pid"] for node in status["nodes"]])
                    for status in (n.status(), south.status())]
        n.settle()
        before = fortunes()
        for _ in range(3):
            north.kill_nodes([n.rng.choice(north.graph.nodes)["name"]])
            north.flows()
        n.recorder.expect("isolation", "the rewinds and processes of the other runs", before, fortunes())
        refusals = [attempt(n, "delete", "--run", "north").returncode,
                    attempt(n, "submit", south.journal.folder / "graph.toml", "--name", "north").returncode]
        n.recorder.expect("kept", "the exit codes of deleting a live run, and of giving its name away", [2, 2], refusals)
        squall(n)
        black_out(n)
        north.settle()
        north.recorder.finish()
        expect_runs(n, checked="running", north="done", south="running")
        survive(n, n.killed(n.victim()))
        south.settle()
        south.recorder.finish()
        expect_whole(north)


@scenario(machines=7)
def ended_run(n):
    """A run that has ended loses machine after machine, each time once status finds no fault with its redundancy."""
    with another_run(n, "dusk") as dusk:
        dusk.flows()
        dusk.recorder.finish()
        for _ in range(3):
            time.sleep(3)  # So that it is closed.
            destroy(n, gone := two_of(n))
            for _ in gone:
                n.lab.add_machine().start()
            n.settle()
            for machine in gone:
                n.order("forget", machine.name)
            problems = n.recorder.await_status(lambda status: not status["problems"])["problems"]
            n.recorder.expect("repair", "the cluster's problems", [], problems)
        expect_whole(dusk)


@scenario()
def deletion(n):
    """A machine that is away deletes its share when it is back, and a new run of the same name keeps its own."""
    with another_run(n, "dusk") as old:
        old.recorder.finish()
    with n.killed(old.holders(old.graph.feeds[0])[0]):
        n.recorder.expect("progress", "the exit code of delete", 0, attempt(n, "delete", "--run", "dusk").returncode)
        expect_runs(n, checked="running")
        old.journal.folder.rename(old.journal.folder.with_name("deleted"))
        stack = ExitStack()
        new = stack.enter_context(another_run(n, "dusk"))
    with stack:
        black_out(n)
        expect_room_freed(n, old)
        new.settle()
        new.recorder.finish()


def recover(n):
    done = attempt(n, "recover", "--machines", str(sum(bool(machine.process) for machine in n.lab.machines)))
    n.recorder.expect("progress", f"the exit code of recover ({done.stderr.strip()})", 0, done.returncode)
    return done.stdout


def expect_halt(n):
    """Until `recover`, the agents stay up, delete nothing and acknowledge nothing, and any command says why."""
    def told():
        done = subprocess.run(n.recorder.on_cluster("status"), capture_output=True, text=True)
        return "older than the disks" in done.stdout + done.stderr
    n.recorder.expect("messages", "status says that etcd is empty or old", True, n.eventually(told))
    time.sleep(2)  # For every agent to have heard.
    files, unsent = files_of(n), n.recorder.due() + 100
    time.sleep(3)
    left = files_of(n)
    n.recorder.expect("kept", "files that were cut or deleted before recover", [],
                      [str(path) for path, size in files.items() if left.get(path, -1) < size])
    n.recorder.expect("acknowledged", "feeds that went on before recover", [],
                      [feed for feed in n.graph.feeds if n.journal.durable[feed] > unsent])
    n.recorder.expect("isolation", "agents that have ended", "",
                      names(machine for machine in n.lab.machines if machine.process and machine.process.poll() is not None))


def lose_etcd(n, harm, with_machines=False):
    with n.powerless(*n.lab.members, *(machine for machine in n.lab.machines if machine.process and with_machines)):
        n.announce(harm.__name__.replace("_", " ") + ", for etcd")
        harm()
    expect_halt(n)
    recover(n)


@coded()
@scenario()
def lost_etcd(n):
    """etcd is erased: under running agents, with a power cut, and while a machine is away."""
    erase = n.lab.members[0].disk.erase
    n.settle()
    rewinds = n.status()["rewinds"]  # Before any failure, since nodes that go home again rewind too.
    recover(n)
    n.settle()
    n.recorder.expect("isolation", "the rewinds after recover on a current etcd", rewinds, n.status()["rewinds"])
    survive(n, n.killed(n.victim()))
    for with_machines in (False, True):
        lose_etcd(n, erase, with_machines)
        n.settle()
    with n.killed(n.victim()):
        n.pause(1)  # Perhaps in the middle of the failover.
        lose_etcd(n, erase)
        n.flows()
    n.settle()
    black_out(n)


@coded()
@scenario()
def old_etcd(n):
    """etcd goes back to before some failovers, a submission, a stop and a deletion. None may be undone."""
    member = n.lab.members[0]
    with another_run(n, "deleted") as deleted, another_run(n, "stopped") as stopped:
        deleted.recorder.finish()
        deleted.recorder.close()
        for with_machines in n.rng.sample([False, True], 2):
            with n.frozen(member):
                member.disk.take_copy()
            for _ in range(2):
                survive(n, n.killed(n.holders(n.graph.feeds[0])[0]))
            with another_run(n, f"new{int(with_machines)}") as new:
                if stopped.recorder.status["state"] != "done":
                    stopped.recorder.finish()
                    attempt(n, "delete", "--run", "deleted")
                    ended = {"stopped": "done"}
                lose_etcd(n, member.disk.go_back_to_copy, with_machines)
                n.settle()
                new.settle()
                new.recorder.finish()
            expect_runs(n, checked="running", **(ended := ended | {new.recorder.name: "done"}))
            expect_whole(stopped)
        expect_room_freed(n, deleted)


@scenario(machines=4)
def hidden_end(n):
    """A feed goes on with two machines, and etcd is recovered from the two others. It may not reopen without them."""
    n.settle()
    stale = n.holders(feed := n.graph.feeds[0])[1:]
    with n.recorder.undisturbed(), ExitStack() as away:
        with n.killed(*stale):
            n.flows([feed])
            away.enter_context(n.killed(*(machine for machine in n.lab.machines if machine not in stale)))
            with n.killed(*n.lab.members, why="erase the disk of"):
                n.lab.members[0].disk.erase()
        recover(n)
        time.sleep(3)
        status = n.status()
        n.recorder.expect("messages", f"{feed} is open, and status names it", [False, True],
                          [entry(status, feed)["open"], any(feed in problem for problem in status["problems"])])
    n.settle()


@scenario(machines=4)
def orders_in_recovery(n):
    """A `delete` is tried again and again, all through a recovery. It may be refused, but may not fall on another run."""
    def begin(verb, *words):
        command = stack.enter_context(subprocess.Popen([*n.recorder.on_cluster(verb), *words], stdout=subprocess.DEVNULL,
                                                       stderr=subprocess.DEVNULL))
        stack.callback(command.kill)
        return command

    for name in ("rubbish", "precious"):
        with another_run(n, name) as other:
            other.recorder.finish()
    with n.powerless(*n.lab.members):
        n.lab.members[0].disk.erase()
    expect_halt(n)
    n.announce("recover, and meanwhile delete --run rubbish")
    with ExitStack() as stack:
        commands = [recovery := begin("recover", "--machines", str(len(n.lab.machines)))]
        while recovery.poll() is None and len(commands) < 100:
            commands.append(begin("delete", "--run", "rubbish"))
            time.sleep(0.03)
        ended = n.eventually(lambda: all(command.poll() is not None for command in commands))
        n.recorder.expect("progress", "the exit code of recover, and whether each delete has ended", [0, True],
                          [recovery.poll(), ended])
    attempt(n, "delete", "--run", "rubbish")
    expect_runs(n, checked="running", precious="done")
    n.settle()
