#!/usr/bin/env python3
"""The output for a round is the same in every run, also after a fork has been deleted.

Three machines of six log and compute some rounds, take a checkpoint, and go off. The other three are sealed with
--accept-loss, and are fed other rounds as far. The first three return, so their rounds become a fork, which the
operator deletes, as he is told to. The machines restart, and the run is fed on.

Right: it gives the bytes of a new run on the same input. Seen: it has gone on from the fork's checkpoint, and saves
other bytes under a clean status. With `beyond` it had passed that checkpoint, and fails as "not deterministic".
With --control the fork is kept."""
# Bug: 1944
# Cases: beyond
import os
import signal
import subprocess
import sys
import time

from support.lab import F, Lab, T, feed, need, power_off, run_names, runs, said, status, until

ON_RUN = ["--run", "g"]
forks_input = os.urandom(20000 * F)


def open_on(c, machines):
    """The feed's end, once it is open on just those."""
    log = (x := status(c, "g")) and x["inputs"][0]
    return log and log["open"] and sorted(log["machines"]) == machines and log["acked"]


def send(c, first, end):
    c.procs["sender"].stdin.write(forks_input[first * F:end * F])
    c.procs["sender"].stdin.flush()
    need(until(lambda: f"acked {end}" in (c.root / "sender.log").read_text()), "not acknowledged")
    time.sleep(1)


def feed_past_a_checkpoint(c):
    """Returns its cut. etcd has no note of those rounds."""
    c.start("sender", [T, "feed", *c.at, *ON_RUN, "dish", "--from", 1000], stdin=subprocess.PIPE)
    send(c, 1000, 1010)
    need(until(lambda: c.saved() >= 1010), "not saved")
    time.sleep(1)
    c.sig("etcd", signal.SIGSTOP)
    for first in range(1010, 19000, 300):
        send(c, first, first + 300)
        time.sleep(1)
        cut = max(int(path.name.split("-")[0]) for path in c.root.glob("m*/runs/*/checkpoints/*.cut"))
        if cut > 1100:
            time.sleep(2)  # For its copies.
            return cut
    need(False, "no checkpoint")


with Lab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    need(c("submit", c.graph, "--rate", "max", "--machines", 6).returncode == 0, "submit")
    feed(c, forks_input[:1000 * F], 0)
    need(until(c.healthy, 60), "not healthy")
    power_off(c, early)
    need(until(lambda: open_on(c, late), 60), "the feed did not move")
    end = feed_past_a_checkpoint(c) + (5 if "beyond" in sys.argv else 0)
    power_off(c)

    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss") and until(lambda: open_on(c, early), 5), 90), "seal")
    first = until(lambda: open_on(c, early))
    data = forks_input[:first * F] + os.urandom((end + 1000 - first) * F)
    feed(c, data[first * F:end * F], first)
    for name in late:
        c.start(name)
    forks = until(lambda: [name for name in run_names(c) if name != "g"], 60)
    need(forks and until(lambda: c("read", "--feed", "dish", "--run", forks[0]).returncode == 0, 60), "no fork")
    time.sleep(3)
    need("--control" in sys.argv or until(lambda: c("delete", "--run", forks[0]).returncode == 0, 60), "delete")
    time.sleep(3)

    power_off(c, c.machines)
    for name in c.machines:
        c.start(name)
    feed(c, data[end * F:], end, *ON_RUN)
    read = c("read", "out", *ON_RUN, "--follow", "--to", end + 1000)
    need(c("submit", c.graph, "--rate", "max", "--name", "twin").returncode == 0, "submit")
    feed(c, data, 0, "--run", "twin")
    right = c("read", "out", "--run", "twin", "--follow", "--to", end + 1000).stdout
    need(len(right) == len(data), "the twin")
    wrong = sum(read.stdout[at:at + F] != right[at:at + F] for at in range(0, len(read.stdout), F))
    print(f"runs: {runs(c)}; read: exit {read.returncode}, {len(read.stdout) // F} rounds, {wrong} wrong.", said(read))
    sys.exit(int(read.stdout != right))
