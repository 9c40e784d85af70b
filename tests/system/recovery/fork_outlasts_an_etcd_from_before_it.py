#!/usr/bin/env python3
"""Promise 2 holds when etcd is put back to any snapshot, also one in which a later fork was still the run.

A backup of everything is started, and the run is deleted there. The original disks return, and their rounds are kept
as a fork. Then the original etcd is put back. The run used to return without files, and the fork was
deleted as a mere copy of it."""
# Bug: 1985
import os
import sys

from support.lab import F, Lab, copy, feed, need, power_off, run_names, said, until

N = 1000
data = os.urandom(2 * N * F)


def restart_from(suffix, names):
    power_off(c)
    for name in names:
        copy(c.root / f"{name}.{suffix}", c.root / name)
    for name in everything:
        c.start(name)


def feed_and_keep(first, suffix):
    need(until(c.healthy, 90), "not healthy")
    feed(c, data[first * F:(first + N) * F], first)
    need(until(lambda: c.saved() >= first + N, 60), "not saved")
    if suffix == "original":  # Only a sealed log's plan says that it has rounds.
        need(c("stop").returncode == 0 and c("read", "--feed", "dish").stdout == data, "stop")
    power_off(c)
    for name in everything:
        copy(c.root / name, c.root / f"{name}.{suffix}")


def inputs():
    return {name: c("read", "--feed", "dish", "--run", name, timeout=20) for name in run_names(c)}


def recover():
    need(until(lambda: c("recover", "--machines", 3).returncode == 0, 90), "recover")
    return until(lambda: [done.stdout for done in inputs().values()] == [data], 45)


with Lab() as c:
    c.cluster(3)
    everything = ["etcd", *c.machines]
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed_and_keep(0, "backup")
    folders = list(c.root.glob("m?/runs/*"))
    restart_from("backup", [])
    feed_and_keep(N, "original")

    restart_from("backup", everything)
    need(until(c.healthy, 90) and c("stop").returncode == 0, "stop")
    need(until(lambda: c("delete", "--run", "g").returncode == 0, 60), "delete")
    restart_from("original", c.machines)
    need(recover(), "the originals were not kept")
    need(folders and until(lambda: not any(folder.exists() for folder in folders), 60), "the files have not moved")

    restart_from("original", ["etcd"])
    is_kept = recover()
    print({name: (len(done.stdout) // F, said(done)) for name, done in inputs().items()})
    sys.exit(int(not is_kept))
