#!/usr/bin/env python3
"""The output for a round is the same in every run, also after the fork that a backup left has been deleted.

A running cluster is backed up, is fed on, and takes a checkpoint. The backup is restored, and is fed other rounds as
far. Two original disks return, so their rounds become a fork, which the operator deletes. Nothing is sealed by force.

Right: after a restart the run gives the bytes of a new run on the same input. Seen: it has gone on from the fork's
checkpoint, and saves other bytes. With --control the fork is kept."""
# Bug: 1944
import os
import sys
import time

from support.lab import F, Lab, copy, feed, need, power_off, run_names, runs, said, until

ON_RUN = ["--run", "g"]
original = os.urandom(20000 * F)


def feed_past_a_checkpoint(c):
    for first in range(1000, 19000, 300):
        feed(c, original[first * F:(first + 300) * F], first)
        time.sleep(2)
        cut = max(int(path.name.split("-")[0]) for path in c.root.glob("m*/runs/*/checkpoints/*.cut"))
        if cut > 1100:
            time.sleep(2)  # For its copies.
            return cut
    need(False, "no checkpoint")


with Lab() as c:
    c.cluster(3)
    everything = ["etcd", *c.machines]
    need(c("submit", c.graph, "--rate", "max", "--machines", 3).returncode == 0, "submit")
    feed(c, original[:1000 * F], 0)
    need(until(lambda: c.healthy() and c.saved() >= 1000, 60), "not healthy")
    time.sleep(4)
    for name in everything:
        copy(c.root / name, c.root / f"{name}.backup")
    end = feed_past_a_checkpoint(c)

    power_off(c)
    for name in everything:
        copy(c.root / name, c.root / f"{name}.original")
        copy(c.root / f"{name}.backup", c.root / name)
        c.start(name)
    data = original[:1000 * F] + os.urandom(end * F)
    feed(c, data[1000 * F:end * F], 1000)
    need(until(lambda: c.healthy() and c.saved() >= end, 60), "not healthy")
    power_off(c, c.machines[:2])
    for name in c.machines[:2]:
        copy(c.root / f"{name}.original", c.root / name)
        c.start(name)
    forks = until(lambda: c("recover", "--machines", 3) and [name for name in run_names(c) if name != "g"], 60)
    need(forks and until(lambda: c("read", "--feed", "dish", "--run", forks[0]).returncode == 0, 60), "no fork")
    need(until(lambda: c("read", "--feed", "dish", *ON_RUN).stdout == data[:end * F], 60), "the run has other input")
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
