"""Graphs and loads that are hard on checkpoints and on trimming."""
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from scenarios.operators import audit_archive, export_and_audit
from scenarios.storms import erase_one, squall
from scenarios.story import black_out, coded, scenario, survive
from shapes import draw_deep, draw_giant, draw_islands, draw_wide


def rewind_often(n):
    """At every moment of a checkpoint's life: named, crossing the graph, on one disk, on two."""
    for _ in range(25):
        n.kill_nodes([n.rng.choice(n.graph.nodes)["name"]], n.recorder.status)
        n.pause(n.rng.choice([0.05, 0.3, 0.6]))
    n.settle()


def lose_a_disk_in_the_dark(n):
    """Whatever has been trimmed, what a replay needs must be on two disks, so any one may go."""
    n.settle()
    black_out(n, meanwhile=n.rng.choice(n.lab.machines).disk.erase)


def await_trimming(n):
    def trimmed(status):
        return all(log["first"] > 0 for log in status["inputs"] + status["outputs"])
    n.recorder.expect("progress", "every log is trimmed", True, trimmed(n.recorder.await_status(trimmed)))


def await_deletion(n):
    """The disks must be seen clean of what status calls trimmed, and again over 2 s later, which is the time between
    two trims. The look that ends the wait is the one that is judged: another could meet a trim a moment old."""
    clean_at, hoarded = [], []
    def look():
        status = n.status()
        firsts = {log["name"]: log["first"] for log in status["inputs"] + status["outputs"]}
        hoarded[:] = [(machine.name, log) for machine in n.lab.machines for log, first in firsts.items()
                      if sum(file.first < first for file in machine.disk.log_files(n.graph, log)) > 1]
        if not hoarded:
            clean_at.append(time.monotonic())
        return clean_twice()
    def clean_twice():
        return bool(clean_at) and clean_at[-1] - clean_at[0] > 2.5
    n.eventually(lambda: clean_twice() or look())
    n.recorder.expect("repair", "disks that keep more than one file of trimmed rounds", [], hoarded)


@scenario(draw=draw_deep, retain=1000, followers_skip=True)
def deep(n):
    """The delays along the chain add up to more than --retain keeps."""
    await_trimming(n)
    rewind_often(n)
    lose_a_disk_in_the_dark(n)
    squall(n)
    lose_a_disk_in_the_dark(n)


@scenario(draw=draw_islands, rounds=25_000)
def islands(n):
    """Parts that share no link have cuts of their own, and drift apart when one of them is held up."""
    n.settle()
    with n.frozen_nodes([n.graph.feeds[0]]):
        time.sleep(2)
        with n.killed(n.victim()):
            n.pause(1)
    rewind_often(n)
    squall(n)
    lose_a_disk_in_the_dark(n)


@coded()
@scenario(draw=draw_wide, machines=4, retain=600, followers_skip=True)
def turnover(n):
    """Frames so large that files are filled and deleted every few seconds, also while they are being copied."""
    await_trimming(n)
    for _ in range(2):
        squall(n)
        n.settle()
        erase_one(n)
        lose_a_disk_in_the_dark(n)
    survive(n, n.frozen(n.victim()))
    with n.recorder.silence():
        await_deletion(n)


@scenario(draw=draw_giant, machines=3, disks="ext4", gigabytes=12)
def giants(n):
    """A frame takes so long to send and to write that faults land in the middle of one."""
    n.settle()
    n.kill_nodes(["mix0"])
    survive(n, n.powerless(n.holders("feed0")[n.rng.randrange(2)]))
    black_out(n)
    squall(n)
    n.settle()
    erase_one(n)


def export_what_is_retained(n):
    rounds = export_and_audit(n)
    n.announce(f"(the archive has {len(rounds)} rounds)")
    n.recorder.expect("kept", f"the archive, of {rounds}, has half of what is retained", True, len(rounds) >= 4500)


@scenario(retain=9000, afterwards=export_what_is_retained)
def trimmed_archive(n):
    """The checkpoints that an archive starts from must outlast failures too. A burst of replay may leave fewer."""
    await_trimming(n)
    squall(n)
    n.settle()
    erase_one(n)
    black_out(n)


def as_reader(n, command, folder):
    at = command.index("--key") + 1
    (folder / "reader.key").write_bytes(subprocess.check_output([n.recorder.program, "key", "read-only", command[at]]))
    return [*command[:at], folder / "reader.key", *command[at + 1:]]


def export_slowly(n, command, archive, stage):
    """Freezes an export once it has begun the file `stage`, until trimming has passed all that it set out to copy."""
    n.announce(f"export, and freeze that at {stage}")
    with subprocess.Popen([*command, "--to", archive], stdout=subprocess.DEVNULL,
                          stderr=subprocess.PIPE, text=True) as export:
        try:
            while export.poll() is None and not any(archive.glob(stage)):
                time.sleep(0.0005)
            export.send_signal(signal.SIGSTOP)
            end = n.recorder.due()
            n.recorder.await_status(lambda status: all(log["first"] > end
                                                       for log in status["inputs"] + status["outputs"]))
            export.send_signal(signal.SIGCONT)
            n.eventually(lambda: export.poll() is not None)
        finally:
            export.kill()
        return export.wait(), export.stderr.read()


EXPORT_STAGES = ("unfinished/notes", "inputs/*", "outputs/*")


@scenario(retain=1500)
def slow_export(n):
    """Its rounds are not trimmed, however far trimming goes on around them."""
    await_trimming(n)
    for stage in EXPORT_STAGES:
        with tempfile.TemporaryDirectory() as scratch:
            code, errors = export_slowly(n, n.recorder.command("export"), archive := Path(scratch) / "archive", stage)
            n.recorder.expect("kept", f"export's exit code ({errors.strip()})", 0, code)
            if code == 0:
                audit_archive(n, archive)

    def pinned(status):
        return [log["name"] for log in status["inputs"] + status["outputs"] if log["pinned"]]
    n.recorder.expect("progress", "logs that are still pinned", [], pinned(n.recorder.await_status(lambda status: not pinned(status))))
    n.settle()


@scenario(retain=1500)
def overtaken_export(n):
    """A reader cannot pin, so it may fail and say why. But it may not hang, nor leave anything that passes for an
    archive and is none."""
    await_trimming(n)
    codes = []
    for stage in EXPORT_STAGES:
        with tempfile.TemporaryDirectory() as scratch:
            command = as_reader(n, n.recorder.command("export"), Path(scratch))
            code, errors = export_slowly(n, command, archive := Path(scratch) / "archive", stage)
            codes.append(code)
            if code == 0:
                audit_archive(n, archive)
                continue
            audit = subprocess.run([n.recorder.program, "audit", archive], capture_output=True)
            n.recorder.expect("messages", f"export's exit code, whether it blames trimming ({errors.strip()}), "
                              "and the exit code of an audit", [1, True, 2], [code, "trim" in errors, audit.returncode])
    n.recorder.expect("progress", "some export was overtaken", True, any(codes))
    n.settle()
