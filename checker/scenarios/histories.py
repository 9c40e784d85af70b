"""Disks that know another past than the cluster does: late ones, ones that went on apart, and another cluster's."""
import json
import shutil
import subprocess
import time
import zlib
from contextlib import ExitStack, closing

from faults import Nemesis, Stuck
from scenarios.runs import another_run, attempt, expect_runs, lose_etcd, recover
from scenarios.story import black_out, scenario, survive

OTHER_VOICES = 10**6  # Beyond those of any rivals.


def expect_no_input(n):
    """Neither the antennas nor a resumption get anywhere, and status says why."""
    before = {feed: n.journal.durable[feed] for feed in n.graph.feeds}
    resumed = attempt(n, "submit", n.journal.folder / "graph.toml", "--name", n.recorder.name, "--wait", "10")
    time.sleep(3)
    status = n.status()
    n.recorder.expect("messages", f"the exit code of submit, and whether status says why ({resumed.stderr.strip()})",
                      [2, True], [resumed.returncode, any("takes no more input" in each for each in status["problems"])])
    n.recorder.expect("acknowledged", "feeds that are open, or went on, with their end unproven", [],
                      [log["name"] for log in status["inputs"]
                       if log["open"] or n.journal.durable[log["name"]] > before[log["name"]]])


@scenario(machines=5)
def late_disks(n):
    """etcd is recovered from two stale disks, and the three that went on are given up. Then they come back."""
    n.settle()
    stale = n.rng.sample(n.lab.machines, 2)
    late = [machine for machine in n.lab.machines if machine not in stale]
    with ExitStack() as stack, ExitStack() as away:
        with n.killed(*stale):
            n.flows()
            stack.enter_context(n.recorder.undisturbed())
            away.enter_context(n.powerless(*late))
            with n.killed(*n.lab.members, why="erase the disk of"):
                n.lab.members[0].disk.erase()
        n.recorder.expect("messages", "recover prints how to go on", True, "submit --like checked" in recover(n))
        readers = [n.recorder.read(log, "the end") for log in n.graph.frame_bytes]  # None may exit 0 short of the end.
        expect_no_input(n)
        n.eventually(lambda: not any(reader.running() for reader in readers))
        n.recorder.dismiss()  # A client may now be told, rightly, that its rounds are gone.
        n.journal.note("given_up")
        for machine in late:
            n.order("forget", machine.name)
        if n.rng.random() < 0.5:
            for feed in n.graph.feeds:
                attempt(n, "seal", "--run", n.recorder.name, feed, "--accept-loss")
        expect_no_input(n)
        sequel = stack.enter_context(another_run(n, "sequel", like=True))
        away.close()
        if not n.eventually(lambda: all(log["open"] for log in n.status()["inputs"])):
            n.recorder.expect("progress", "the feeds reopen once the disks are back", [], n.status()["problems"])
            raise Stuck
        n.journal.note("taken_back")
        n.recorder.begin()
        n.settle()
        sequel.settle()
        sequel.recorder.finish()
    expect_runs(n, checked="running", sequel="done")
    black_out(n)


def go_on(n, first_voice=0):
    n.announce("submit again")
    n.recorder.resume()
    n.recorder.calm = False
    n.recorder.begin(first_voice)
    n.flows()


def disagreements(n):
    return [problem for problem in n.status()["problems"] if "the disks disagree" in problem]


def find_fork(n):
    def others():
        done = subprocess.run([*n.recorder.on_cluster("runs"), "--json"], capture_output=True)
        return [run["name"] for run in json.loads(done.stdout or "[]") if run["name"] != n.recorder.name]
    n.eventually(others)
    n.recorder.expect("kept", "how many other versions are kept", 1, len(found := others()))
    if not found:
        raise Stuck
    return found[0]


@scenario(machines=6)
def two_histories(n):
    """Each half of the machines goes on from one snapshot of etcd, with other bytes. They meet while one is being fed."""
    member, halves = n.lab.members[0], n.rng.sample(n.lab.machines, 6)
    n.settle()
    if not n.recorder.finish():
        raise Stuck
    n.recorder.dismiss()
    time.sleep(2)  # For the logs to be sealed.
    with closing(n.recorder.branch("east")) as recorder, ExitStack() as west_away, ExitStack() as east_away:
        east = Nemesis(n.lab, recorder, n.rng)
        west_away.enter_context(n.killed(*halves[3:]))
        with n.frozen(member):
            member.disk.take_copy()
        go_on(east, OTHER_VOICES)
        east.announce("add a machine")  # Among five or more a feed needs three, and one is about to go.
        (newcomer := n.lab.add_machine()).start()
        with east.killed(east.holders(east.graph.feeds[0])[0]):
            east.flows()
        east.flows()
        east_away.enter_context(east.powerless(*halves[:3], newcomer))
        recorder.dismiss()
        with n.killed(member, why="put back the snapshot of"):
            member.disk.go_back_to_copy()
        west_away.close()
        go_on(n)
        east_away.close()
        if n.rng.random() < 0.5:
            lose_etcd(n, member.disk.erase)
        else:
            recover(n)
        n.settle()
        recorder.name = find_fork(n)
        n.recorder.expect("messages", "status says that the disks disagree, and names the other version", [True],
                          [recorder.name in problem for problem in disagreements(n)])
        recorder.await_redundancy()
        recorder.read_everything()
        audit = attempt(n, "audit", "--run", recorder.name)
        recorder.expect("output", f"the audit of the other version ({audit.stdout.strip()} {audit.stderr.strip()})",
                        [0, ["identical"]], [audit.returncode, audit.stdout.splitlines()[:1]])
        black_out(n, lambda: east.audit("the other version, after a power cut"))
        recorder.await_redundancy()
        recorder.read_everything()
    n.recorder.expect("progress", "the exit code of delete", 0, attempt(n, "delete", "--run", recorder.name).returncode)
    expect_runs(n, checked="running")
    n.recorder.expect("messages", "disagreements once one version is left", [], disagreements(n))
    survive(n, n.killed(n.victim()))


def contents(folder):
    return {str(path.relative_to(folder)): zlib.crc32(path.read_bytes())
            for part in ("plans", "runs") for path in (folder / part).rglob("*") if path.is_file()}


def run_another_cluster(n):
    elsewhere = n.lab.key.with_name("elsewhere")
    subprocess.run([n.recorder.program, "run", n.journal.folder / "graph.toml", "--dir", elsewhere, "--machines", "5",
                    "--rounds", "500", "--synthetic", "1", "--rate", "max"], check=True, capture_output=True)
    return elsewhere


@scenario(machines=5)
def foreign_disk(n):
    """A machine starts on its namesake's disk from another cluster, which ran the same graph: in service, and in a recovery."""
    elsewhere = run_another_cluster(n)
    for in_recovery in (False, True):
        n.settle()
        machine = n.victim()
        with ExitStack() as stack:
            if in_recovery:
                stack.enter_context(n.killed(*n.lab.members, why="erase the disk of"))
                n.lab.members[0].disk.erase()
            with n.killed(machine, why="put another cluster's disk into"):
                machine.disk.put_aside()
                shutil.copytree(elsewhere / machine.name, machine.disk.folder, ignore=shutil.ignore_patterns("sockets"))
                before, said = contents(machine.disk.folder), machine.log.stat().st_size
        if in_recovery:
            recover(n)
        n.eventually(lambda: machine.process.poll() is not None)
        n.recorder.expect("messages", f"the exit code of {machine.name}, and whether it says why", [1, True],
                          [machine.kill(), b"another cluster" in machine.log.read_bytes()[said:]])
        n.flows()
        said = machine.log.stat().st_size
        n.announce(f"start {machine.name} again on the stranger's disk")
        machine.start()
        n.eventually(lambda: machine.process.poll() is not None)
        n.recorder.expect("messages", f"the second exit code of {machine.name} (recovery: {in_recovery}), and whether it says why",
                          [1, True], [machine.kill(), b"another cluster" in machine.log.read_bytes()[said:]])
        n.flows()
        expect_runs(n, checked="running")
        n.recorder.expect("kept", "the stranger's files that were changed, added or deleted", [],
                          sorted({path for path, _ in before.items() ^ contents(machine.disk.folder).items()}))
        n.announce(f"give {machine.name} its own disk back")
        machine.disk.bring_back()
        machine.start()
    n.settle()
    black_out(n)


@scenario(machines=5)
def absent_stranger(n):
    """The stranger joins the empty etcd, is down during recover, and then starts."""
    elsewhere = run_another_cluster(n)
    n.settle()
    machine = n.victim()
    with n.killed(*n.lab.members, why="erase the disk of"):
        n.lab.members[0].disk.erase()
        with n.killed(machine, why="put another cluster's disk into"):
            machine.disk.put_aside()
            shutil.copytree(elsewhere / machine.name, machine.disk.folder, ignore=shutil.ignore_patterns("sockets"))
            before, said = contents(machine.disk.folder), machine.log.stat().st_size
    time.sleep(6)
    with n.killed(machine):
        time.sleep(3)
        recover(n)
        n.flows()
    deadline = time.time() + 15
    n.eventually(lambda: machine.process.poll() is not None or time.time() > deadline)
    n.recorder.expect("messages", f"the exit code of {machine.name}, and whether it says why", [1, True],
                      [machine.kill(), b"another cluster" in machine.log.read_bytes()[said:]])
    n.flows()
    expect_runs(n, checked="running")
    n.recorder.expect("kept", "the stranger's files that were changed, added or deleted", [],
                      sorted({path for path, _ in before.items() ^ contents(machine.disk.folder).items()}))
    machine.disk.bring_back()
    machine.start()
    n.settle()
