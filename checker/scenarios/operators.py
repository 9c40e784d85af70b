"""What operators and bystanders do to a cluster that is failing anyway."""
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from faults import MIRRORS, entry
from scenarios.storms import squall
from scenarios.story import black_out, coded, scenario, survive
from shapes import draw_unfed


def work_of(status, machine):
    logs = status["inputs"] + status["outputs"]
    return ([node["name"] for node in status["nodes"] if node["machine"] == machine.name] +
            [log["name"] for log in logs if machine.name in log["machines"]])


@scenario(machines=2)
def two_machines(n):
    """The least cluster. With one machine left, nothing may be acknowledged, and status must say what has one copy."""
    for fault in (n.killed, n.frozen, n.powerless):
        n.settle()
        with fault(n.rng.choice(n.lab.machines)):
            time.sleep(0.1)
            sent = max(n.recorder.due(), *(antenna.sent for antenna in n.recorder.antennas.values())) + 100
            def admitted(status):
                return [log["one_copy"] != [] and log["one_copy"][0]["from"] == 0 for log in status["inputs"]]
            status = n.recorder.await_status(lambda status: all(admitted(status)))
            n.recorder.expect("messages", "feeds said to have one copy", [True] * len(n.graph.feeds), admitted(status))
            time.sleep(2)
            n.recorder.expect("acknowledged", "feeds that went on with one machine", [],
                              [feed for feed in n.graph.feeds if n.journal.durable[feed] > sent])
    n.settle()
    squall(n)
    black_out(n)


@scenario(machines=3)
def growth(n):
    """A machine and a spare coordinator join, and one of the first machines leaves for good."""
    n.settle()
    n.announce("add a machine, and one that only coordinates")
    (added := n.lab.add_machine()).start()
    (spare := n.lab.add_machine("--coordinate-only")).start()
    n.settle()
    n.order("rebalance")
    status = n.recorder.await_status(lambda status: status["coordinator"] == spare.name and work_of(status, added))
    n.recorder.expect("repair", "the coordinator, and whether the new machine has work", [spare.name, True],
                      [status["coordinator"], bool(work_of(status, added))])
    survive(n, n.frozen(spare))
    squall(n)
    n.settle()
    n.announce(f"lose {(gone := n.rng.choice(n.lab.machines[:3])).name} for good")
    n.lab.remove(gone)
    n.settle()
    n.order("forget", gone.name)
    def listed(status):
        return [machine["name"] for machine in status["machines"] if machine["name"] == gone.name]
    status = n.recorder.await_status(lambda status: not listed(status))
    n.recorder.expect("messages", "forgotten machines in status", [], listed(status))
    black_out(n)
    n.recorder.expect("isolation", "the work and logs of the machine that only coordinates", [],
                      work_of(n.status(), spare) + [file.path.name for log in n.graph.frame_bytes
                                                    for file in spare.disk.log_files(n.graph, log)])


@scenario(machines=3)
def drained(n):
    """A drain outlasts a restart of everything, but gives way when only one other machine is left."""
    n.settle()
    n.order("drain", (idle := n.victim()).name)
    n.drained.add(idle)
    black_out(n)
    status = n.recorder.await_status(lambda status: not work_of(status, idle))
    n.recorder.expect("repair", "the work of the drained machine", [], work_of(status, idle))
    survive(n, n.killed(n.rng.choice([machine for machine in n.lab.machines if machine is not idle])))


def seal_closed_feeds(n, status):
    for feed in status["inputs"]:
        if not feed["open"]:
            n.order("seal", feed["name"], "--accept-loss", needless="needs no sealing")  # It may have opened since.


@scenario(machines=4)
def forced_seal(n):
    """One holder of a feed is gone and the others have restarted with all their rounds, so a seal must lose nothing."""
    n.settle()
    gone, *others = n.rng.sample(n.holders(feed := n.rng.choice(n.graph.feeds)), MIRRORS)
    with n.killed(gone, *others):
        n.lab.remove(gone)
    time.sleep(3)
    status = n.recorder.await_status(lambda status: any(feed in problem for problem in status["problems"]))
    n.recorder.expect("messages", f"{feed} is open, and status names it", [False, True],
                      [entry(status, feed)["open"], any(feed in problem for problem in status["problems"])])
    seal_closed_feeds(n, status)
    n.settle()


def read_plainly(n, log):
    reader = n.recorder.read(log, "the end", first=max(0, n.journal.durable[log] - 20))
    reader.wait(2 * n.recorder.patience_s)
    return reader.process.poll()


@scenario(machines=6, draw=draw_unfed, ends="stalled")
def sealed_output(n):
    """Nothing shows when an output with no feed and no last round has caught up, until the operator says so."""
    n.settle()
    holders = n.holders("out1")
    for machine in n.workers():  # Or the schedule would, by the clock of an agent that has run since the tail was opened.
        if machine in holders: continue
        with n.killed(machine):
            n.pause(1)
        n.settle()
    gone, *others = n.rng.sample(n.holders("out1"), MIRRORS)
    with ExitStack() as away:
        gone.signal(signal.SIGSTOP)  # So that it cannot show the end in the moment that it outlives the others.
        with n.killed(*others):
            away.enter_context(n.killed(gone))
        n.flows()
        n.recorder.expect("messages", "the exit code of a read before the seal", 1, read_plainly(n, "out1"))
        n.order("seal", "out1", "--output", "--accept-loss")
        n.recorder.expect("progress", "the exit code of a read after the seal", 0, read_plainly(n, "out1"))
        n.settle()
    n.settle()  # It is back, with rounds of the old epoch beyond the end that was chosen.
    with n.killed(others[0], why="erase the disk of"):
        others[0].disk.erase()
    n.settle()
    black_out(n)


@coded()
@scenario(machines=4)
def stop_and_resume(n):
    """A stop comes in the middle of a recovery. Followers must still end at the last round that is called saved."""
    for fault in (n.killed, n.frozen, n.powerless):
        n.settle()
        with n.recorder.undisturbed():
            with fault(n.victim()):
                n.pause(0.8)
                n.order("stop")
                n.pause(1)
            time.sleep(1)
            if fault == n.powerless:
                with n.powerless(*n.lab.machines, *n.lab.members):
                    n.audit("after a stop and a power cut")
            n.recorder.read_everything()
            n.announce("submit again")
            n.recorder.resume()
    n.settle()


@scenario(network=True)
def bystanders(n):
    """Clients that freeze in mid-stream, and strangers who connect and say nothing, or rubbish."""
    n.settle()
    with n.recorder.undisturbed(), ExitStack() as stack:
        n.announce("freeze a reader of every log, and let 300 strangers call each machine")
        end = n.recorder.due() + 3000
        sleepers = [n.recorder.read(log, "sleeper", follow=True, to=end) for log in n.graph.frame_bytes]
        time.sleep(0.5)
        for sleeper in sleepers:
            sleeper.process.send_signal(signal.SIGSTOP)
            stack.callback(sleeper.process.send_signal, signal.SIGCONT)
        for machine in n.lab.machines * 300:
            with suppress(OSError):
                stranger = stack.enter_context(socket.create_connection((machine.host, 7000), 1))
                stranger.send(n.rng.randbytes(n.rng.choice([0, 0, 3, 5000])))
        for _ in range(2):
            survive(n, n.killed(n.victim()))
    n.settle()


def audit_archive(n, archive):
    """Returns the rounds that it has. Its input goes into the record, as if a client had read it."""
    audit = subprocess.run([n.recorder.program, "audit", archive], capture_output=True, text=True)
    n.recorder.expect("output", f"the archive's audit and its exit code ({audit.stderr.strip()})",
                      ["identical\n", 0], [audit.stdout, audit.returncode])
    return n.journal.note_archive(archive)


def export_and_audit(n, *options):
    with tempfile.TemporaryDirectory() as scratch:
        archive = Path(scratch) / "archive"
        n.order("export", "--to", str(archive), *options)
        return audit_archive(n, archive)


@coded()
@scenario()
def exported(n):
    """An archive is made while the run goes on, from logs that failures have cut into many segments."""
    n.settle()
    squall(n)
    black_out(n)
    with n.killed(n.victim()):
        n.flows()
        saved = min(n.journal.durable[log] for log in n.graph.outputs)
        rounds = export_and_audit(n)
    n.recorder.expect("kept", f"the archive, of {rounds}, has the {saved} rounds that were saved", True,
                      rounds.start == 0 and rounds.stop >= saved)
    n.settle()
