#!/usr/bin/env python3
"""E2: `recover` rebuilds every run with all that was acknowledged, from any snapshot of etcd.

As in bug 1985, a run is deleted in a backup, the original disks bring it back, and then the original etcd is restored.
But the cluster has other runs, which the first recovery takes in later. The run must be there once, and whole.
Instead its name goes to a version without files, which has lost every round. With --control it is the only run."""
# Bug: 2240
import os
import sys

from support.lab import F, Lab, copy, feed, need, ok, power_off, run_names, said, status, until

N = 1000
NAMES = ["a"] if "--control" in sys.argv else ["a", "b", "c", "d"]
data = os.urandom(2 * N * F)


def restart_from(suffix, names):
    power_off(c)
    for name in names:
        copy(c.root / f"{name}.{suffix}", c.root / name)
    for name in everything:
        c.start(name)
    need(until(lambda: c("recover", "--machines", 3).returncode == 0, 90), "recover")


def keep(suffix):
    power_off(c)
    for name in everything:
        copy(c.root / name, c.root / f"{name}.{suffix}")


def folders():
    return {path.name for path in c.root.glob("m?/runs/*")}


def whole_input():
    return c("read", "--feed", "dish", "--run", run, timeout=10)


with Lab() as c:
    c.cluster(3)
    everything = ["etcd", *c.machines]
    by_id = {}
    for name in NAMES:
        ok(c("submit", c.graph, "--name", name, "--machines", 3))
        feed(c, data[:N * F], 0, "--run", name)
        by_id |= dict.fromkeys(folders() - set(by_id), name)
    folder, run = min(by_id.items())  # A recovery takes the runs in by their ids.
    keep("backup")
    restart_from("backup", [])
    for name in NAMES:
        feed(c, data[N * F:], N, "--run", name)
    ok(c("stop", "--run", run))
    need(until(lambda: whole_input().stdout == data and (x := status(c, run)) and not x["problems"]), "not healthy")
    keep("original")

    restart_from("backup", everything)
    ok(c("stop", "--run", run))
    need(until(lambda: c("delete", "--run", run).returncode == 0, 60), "delete")
    restart_from("original", c.machines)
    need(until(lambda: whole_input().stdout == data and folder not in folders(), 60), "the originals were not kept")

    restart_from("original", ["etcd"])
    is_whole = until(lambda: whole_input().stdout == data and sorted(run_names(c)) == NAMES, 10)
    print("runs:", run_names(c), "read:", said(whole_input()), "problems:", (status(c, run) or {}).get("problems"))
    sys.exit(int(not is_whole))
