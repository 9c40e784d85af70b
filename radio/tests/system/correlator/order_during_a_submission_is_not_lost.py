#!/usr/bin/python3
"""docs/guests.md, "One correlator after another". An order that is logged after `submit` has read the orders reaches
the next correlator, or has the submission refused. One that follows a submission at once is refused. If a successor
comes while an order waits for its turn, `operate` says so."""
# Bug: 2858
import fcntl
import os
import subprocess
import sys
from pathlib import Path

from support.lab import START, T, Lab, design, need, ok, runs, tl, until

ARRAY = "--inputs", 3, "--bandwidth", 64000, "--channels", 8


def spawn(*words, **pipes):
    return subprocess.Popen([T, *map(str, [words[0], *c.at, *words[1:]])], **pipes)


def submit_around(line, *after):
    """Its remark on --rate comes after it has read the orders, and waits for room in the pipe."""
    out, into = os.pipe()
    os.write(into, bytes(fcntl.fcntl(into, fcntl.F_GETPIPE_SZ)))
    submit = spawn("submit", *late, *after, "--rate", 7, stderr=into)
    os.close(into)
    need(until(lambda: "pipe_write" in Path(f"/proc/{submit.pid}/wchan").read_text()), "submit made no remark")
    ok(c("operate", "--run", "early", input=line), "operate")
    with open(out, "rb") as pipe:
        said = pipe.read().lstrip(b"\0")
    return submit.wait(), said


def remove_late():
    ok(c("stop", "--run", "late"), "stop")
    ok(c("delete", "--run", "late"), "delete")


def check(holds, what):
    if not holds:
        wrong.append(what)


wrong = []
with Lab() as c:
    graph = c.root / "core.toml"
    design(graph, *ARRAY, "--integration", 128, "--control")
    c.graph.write_bytes(ok(tl("correlator", "--start", START, "--frequency", 1.4e9, *ARRAY, "--record")))
    c.run("--name", "sky", "--rate", "max")
    ok(c("submit", graph, "--name", "early", "--feeds-of", "sky"))
    late = graph, "--name", "late", "--feeds-of", "sky", "--from", 3000

    code, said = submit_around(b"correct ant2 gain=0\n")
    check(code == 2 and b"--after early" in said and "late" not in str(runs(c)), f"without --after: {code} {said}")
    if code == 0:
        remove_late()

    code, said = submit_around(b"correct ant1 gain=0\n", "--after", "early")
    need(code == 0, f"submit: {said}")
    inherited = ok(c("orders", "--run", "late"), "orders")
    check(b"ant1" in inherited and b"ant2" in inherited, f"late has {inherited}")
    remove_late()

    operate = spawn("operate", "--run", "early", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    operate.stdin.write(b"correct ant0 phase=10\n")
    operate.stdin.flush()
    need(operate.stdout.readline(), "no confirmation")
    ok(c("submit", *late, "--after", "early"), "submit")
    confirmed, said = operate.communicate(b"correct ant0 gain=0\n")
    check(operate.returncode == 2 and b"run late follows" in said and not confirmed, f"at once: {confirmed} {said}")
sys.exit("\n".join(wrong) or 0)
