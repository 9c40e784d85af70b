#!/usr/bin/env python3
"""Three machines of six acknowledge 1,000 rounds, in an epoch that etcd's snapshot knows of. The other three go on from
that snapshot, are sealed with --accept-loss, and are fed 1,000 others. Once all six are back, each input must be that
of some run."""
# Bug: 1200
import os
import shutil
import sys

from support.lab import F, Lab, ctl, feed, need, power_off, run_names, runs, until

common, one, other = (os.urandom(1000 * F) for _ in "abc")


def inputs(c):
    return {c("read", "--run", name, "--feed", "dish", timeout=10).stdout for name in run_names(c)}


with Lab() as c:
    c.cluster(6)
    need(c("submit", c.graph, "--machines", 6).returncode == 0, "submit")
    feed(c, common, 0)
    need(until(c.healthy, 60), "not healthy")
    early, late = c.machines[::2], c.machines[1::2]
    power_off(c, early)
    feed(c, one, 1000)
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    power_off(c)
    shutil.rmtree(c.root / "etcd")
    ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss").returncode == 0, 60), "seal")
    feed(c, other, 1000)
    for name in late:
        c.start(name)
    kept = until(lambda: inputs(c) == {common + one, common + other}, 60)
    print("runs:", runs(c))
    sys.exit(int(not kept))
