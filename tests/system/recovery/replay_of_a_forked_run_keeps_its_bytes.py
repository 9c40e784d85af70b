#!/usr/bin/env python3
"""Saved rounds are never changed, and the audit of a sound run never says `different`.

Three machines of six are fed, and the run is replayed. The other three go on from a snapshot of etcd, and are fed other
rounds. After `recover` the first input is a fork, which the operator deletes, as he is told to. Then every copy of the
replay's output is erased.

Right: the audit is refused, and the rounds are called lost, or the fork is not deleted. Seen: `different`, and `read`
exits 0 with other bytes, under a clean status. With --control both histories are fed the same."""
# Bug: 1641
import os
import shutil
import sys

from support.lab import F, Lab, ctl, feed, need, power_off, run_names, runs, said, status, until

CONTROL = "--control" in sys.argv
common, one, other = (os.urandom(1000 * F) for _ in "abc")


def forks(c):
    return [name for name in run_names(c) if "fork" in name]


with Lab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    need(c("submit", c.graph, "--rate", "max", "--machines", 6).returncode == 0, "submit")
    feed(c, common, 0)
    need(until(c.healthy, 60), "not healthy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    source = next(c.root.glob("m*/runs/*")).name
    power_off(c, early)
    feed(c, one, 1000)
    need(c("replay", "--name", "again", "--to", 2000, timeout=120).returncode == 0, "replay")
    saved = c("read", "out", "--run", "again").stdout
    need(len(saved) == 2000 * F, "read")
    folder, = {path.name for path in c.root.glob("m*/runs/*")} - {source}

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss").returncode == 0, 60), "seal")
    feed(c, one if CONTROL else other, 1000)
    for name in late:
        c.start(name)
    need(until(lambda: c("recover", "--machines", 6).returncode == 0 and "again" in run_names(c), 60), "recover")
    need(CONTROL or until(lambda: forks(c)), "no fork")
    for fork in forks(c):
        until(lambda: c("delete", "--run", fork).returncode == 0 or not forks(c))
    need(until(lambda: len(c("read", "--feed", "dish", "--run", "g").stdout) == 2000 * F, 60), "the run has no end")
    audit = c("audit", "--run", "again")
    print("runs:", runs(c), "audit:", audit.stdout.decode() or said(audit))

    power_off(c, c.machines)
    for path in c.root.glob(f"m*/runs/{folder}/logs/1-*.log"):
        path.unlink()
    for name in c.machines:
        c.start(name)
    reads = []
    until(lambda: reads.append(c("read", "out", "--run", "again", timeout=20)) or reads[-1].returncode == 0, 20)
    changed = any(not saved.startswith(read.stdout) for read in reads)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} rounds, other bytes: {changed};",
          "problems:", (status(c, "again") or {}).get("problems"))
    sys.exit(int(changed or audit.stdout.startswith(b"different")))
