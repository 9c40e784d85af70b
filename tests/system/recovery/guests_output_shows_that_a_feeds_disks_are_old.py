#!/usr/bin/env python3
"""If all of a feed's machines come back from snapshots, it stays closed while any machine that is up has an output that
used a later round.

A recording acknowledges 2,000 rounds, the second half while etcd is down, and its guest saves their output. After a
power cut the feed's three machines have the disks of round 1,000. The fourth is sound, and has the guest's output.

Right: the feed stays closed. Seen: it reopens at round 1,000 under a clean status, beside a guest that has saved 2,032,
and other bytes are acknowledged for the same rounds. With --control the output is the run's own, and not a guest's."""
# Bug: 1942
import signal
import subprocess
import sys
import time

from support.lab import T, copy, need, power_off, said, status, until
from support.lab.guests import FRAME, GuestLab, frames, two_paths

CONTROL = "--control" in sys.argv
RUN = "sky" if CONTROL else "core"


def graph_on(machine):
    return two_paths(64).replace('stage = "mix"', f'stage = "mix", machine = "{machine}"')


def send(c, first, end):
    c.procs["sender"].stdin.write(frames(first, end))
    c.procs["sender"].stdin.flush()
    need(until(lambda: f"acked {end}" in (c.root / "sender.log").read_text()), "not acknowledged")
    need(until(lambda: (c.root / "reader.log").stat().st_size >= end * FRAME), "not saved")
    time.sleep(2)  # Until every member has them.


with GuestLab() as c:
    c.cluster(4)
    if CONTROL:
        graph = graph_on("m3").replace('stage = "input"', 'stage = "input", machine = "m0"')
        c.must("submit", c.file("sky", graph), "--rate", "max", "--machines", 4)
    else:
        c.record("--rate", "max", "--machines", 4)
        spare, = set(c.machines) - set(until(c.healthy, 60)["inputs"][0]["machines"])
        c.must("submit", c.file("core", graph_on(spare)), "--feeds-of", "sky", "--checkpoint-every", 100)
    c.start("sender", [T, "feed", *c.at, "--run", "sky", "dish"], stdin=subprocess.PIPE)
    c.start("reader", [T, "read", *c.at, "--run", RUN, "out", "--follow"], stderr=subprocess.DEVNULL)
    send(c, 0, 1000)
    need(until(c.healthy, 60), "not healthy")
    members = status(c, "sky")["inputs"][0]["machines"]
    witness, = set(c.machines) - set(members)
    need(witness in status(c, RUN)["outputs"][0]["machines"], "the output lies with the feed")
    c.sig("etcd", signal.SIGSTOP)  # So that it has no note of the last rounds.
    for name in members:
        copy(c.root / name, c.root / f"{name}.old")
    send(c, 1000, 2000)
    power_off(c)
    for name in members:
        copy(c.root / f"{name}.old", c.root / name)
    c.start("etcd")
    c.start(witness)
    need(until(c.status, 60), "no coordinator")
    for name in members:
        c.start(name)
    need(until(lambda: (x := status(c, RUN)) and all(each["up"] for each in x["machines"]), 60), "not all are up")
    fed = c("feed", "dish", "--run", "sky", "--from", 1000, input=frames(5000, 5010), timeout=20)
    print("other bytes for round 1,000:", fed.stdout.decode() or said(fed), "problems:", status(c, "sky")["problems"])
    sys.exit(int(b"acked 1010" in fed.stdout))
