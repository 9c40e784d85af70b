#!/usr/bin/env python3
"""docs/guests.md: a guest can be audited and exported while its host has the input.

A recording has two feeds. A guest reads one of them up to round 800, and is done. The other has 100 rounds. Later the
first forks at round 1,000, so both versions have all that the guest has read.

Right: audit and export exit 0. Seen: both are refused. With --control the recording has no second feed."""
# Bug: 2016
import shutil
import sys

from support.lab import ctl, need, power_off, run_names, said, status, until
from support.lab.guests import FRAME, RECORDING, GuestLab, frames

CONTROL = "--control" in sys.argv


def forks(c):
    return [name for name in run_names(c) if "fork" in name]


with GuestLab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    graph = RECORDING if CONTROL else RECORDING.replace("}]", '}, { name = "weather", stage = "input" }]')
    c.must("submit", c.file("sky", graph), "--rate", "max", "--machines", 6)
    if not CONTROL:
        c.must("feed", "weather", input=frames(0, 100))
    c.feed_to(1000)
    c.follow("core", "--to", 800)
    saved = c.must("read", "out", "--run", "core", "--follow")
    need(len(saved) == 800 * FRAME and until(lambda: (x := status(c, "sky")) and not x["problems"], 60), "not healthy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    power_off(c, early)
    c.feed_to(2000)

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss", "--run", "sky").returncode == 0, 60), "seal")
    need(c("feed", "dish", "--run", "sky", "--from", 1000, input=frames(5000, 6000)).returncode == 0, "feed")
    for name in late:
        c.start(name)
    need(until(lambda: c("recover", "--machines", 6).returncode == 0, 60), "recover")
    need(until(lambda: forks(c)), "no fork")
    done = [c("audit", "--run", "core", timeout=120), c("export", c.root / "archive", "--run", "core")]
    for each in done:
        print(each.returncode, said(each))
    sys.exit(int(any(each.returncode != 0 for each in done)))
