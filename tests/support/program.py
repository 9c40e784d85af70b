"""What all the Python tests share: the built program, waiting for it, and `tidelock run` in the background."""
import contextlib
import ctypes
import json
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from .evidence import note, note_logs, note_wait

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build"))
PROGRAM = BUILD / "tidelock"
PATIENCE_S = int(os.environ.get("TIDELOCK_PATIENCE_S", 90))
PTRACE_POKETEXT, PTRACE_POKEUSER, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 4, 6, 17, 0x4206, 0x4207
AT_ENTRY = 9
ORIG_RAX, RIP = 15 * 8, 16 * 8  # Where x86-64 keeps the call to restart, and the next instruction.
PAUSE_FOR_EVER = bytes.fromhex("6a22 58 0f05 ebf9")  # push 34; pop rax; syscall; jmp back


def attempt(*arguments, **options):
    """Runs a command that may fail. Its standard output is bytes, and its standard error text."""
    options = {"input": b"", "timeout": PATIENCE_S} | options
    done = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, **options)
    done.stderr = done.stderr.decode(errors="replace")
    return done


def tidelock(*arguments, **options):
    """The standard output of a command that must succeed."""
    done = attempt(*arguments, **options)
    assert done.returncode == 0, f"{arguments}: {done.stderr}"
    return done.stdout


def eventually(probe, patience_s=PATIENCE_S, ignoring=()):
    """The first true thing that `probe` returns. It may raise the errors in `ignoring` meanwhile."""
    deadline = time.monotonic() + patience_s
    while True:
        try:
            if answer := probe():
                note_wait(time.monotonic() - deadline + patience_s, patience_s, True)
                return answer
        except ignoring as error:
            answer = error
        assert time.monotonic() < deadline, f"it never happened; the last answer was {answer!r}"
        time.sleep(0.05)


def named(entries, name):
    return next(entry for entry in entries if entry["name"] == name)


def ptrace(request, pid, address=0, word=0):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, pid, ctypes.c_long(address), ctypes.c_long(word)) != 0:
        raise OSError(ctypes.get_errno(), "ptrace")


@contextlib.contextmanager
def frozen_unnoticed(pid):
    """An agent replaces a node that a signal or a debugger has stopped, after six seconds. This one merely sleeps:
    it is sent from wherever it is to a loop round pause(), which is written over the program's spent entry point."""
    entry = dict(struct.iter_unpack("QQ", Path(f"/proc/{pid}/auxv").read_bytes()))[AT_ENTRY]
    ptrace(PTRACE_SEIZE, pid)
    ptrace(PTRACE_INTERRUPT, pid)
    assert os.WIFSTOPPED(os.waitpid(pid, 0)[1])
    ptrace(PTRACE_POKETEXT, pid, entry, int.from_bytes(PAUSE_FOR_EVER, "little"))
    ptrace(PTRACE_POKEUSER, pid, ORIG_RAX, -1)
    ptrace(PTRACE_POKEUSER, pid, RIP, entry)
    ptrace(PTRACE_DETACH, pid)
    process = os.pidfd_open(pid)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):  # Its run may have ended.
            signal.pidfd_send_signal(process, signal.SIGKILL)
        os.close(process)


class Run:
    """`tidelock run`, in the background."""

    def __init__(self, graph, folder, *options, program=PROGRAM):
        self.dir = folder
        self.process = subprocess.Popen([program, "run", graph, "--dir", folder, *map(str, options)],
                                        stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    def status(self):
        done = attempt("status", "--dir", self.dir, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def wait_until(self, condition):
        def look():
            assert self.process.poll() is None, self.process.stderr.read()
            status = self.status()
            return status and status["outputs"] and all(node["pid"] for node in status["nodes"]) and condition(status) and status
        return eventually(look)

    def wait_for_round(self, round):
        return self.wait_until(lambda status: all(output["saved"] >= round for output in status["outputs"]))

    def kill_machine_of(self, node):
        status = self.wait_until(lambda status: True)
        os.killpg(named(status["machines"], named(status["nodes"], node)["machine"])["pid"], signal.SIGKILL)

    def access(self):
        return "--etcd", (self.dir / "etcd.url").read_text().strip(), "--key", self.dir / "key"

    def leave_cluster_idle(self):
        """Ends the observation with `run` frozen, so that the agents stay."""
        self.process.send_signal(signal.SIGSTOP)
        tidelock("stop", *self.access())
        return self.access()

    def finish(self):
        """Its exit code and what it said."""
        said = self.process.communicate(timeout=PATIENCE_S)[1]
        return self.process.returncode, said

    def close(self):
        self.process.kill()
        note(f"--- `run` said: {(self.process.communicate()[1] or '')[-3000:]}")
        note_logs(self.dir)
