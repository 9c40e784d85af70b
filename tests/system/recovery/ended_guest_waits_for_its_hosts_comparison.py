#!/usr/bin/env python3
"""The audit of a sound run never says `different`.

Three machines of six log rounds 1,000 to 1,999 of a recording, and a guest of them is done. The other three go on from
a snapshot of etcd, and are fed fewer, other rounds. After `recover` the first input is a fork, which waits 20 s to be
compared. Meanwhile the guest is audited.

Right: the audit waits, or is refused. Seen: it runs on the other version's input, and says `different`. With --control
both histories are fed the same."""
# Bug: 1947
import shutil
import sys

from support.lab import ctl, need, power_off, run_names, runs, said, until
from support.lab.guests import GuestLab, frames

CONTROL = "--control" in sys.argv

with GuestLab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    c.record("--rate", "max", "--machines", 6)
    c.feed_to(1000)
    need(until(c.healthy, 60), "not healthy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    power_off(c, early)
    c.follow("core", "--to", 1500)
    c.feed_to(2000)
    need(until(lambda: (runs(c) or {}).get("core") == "done", 60), "the guest is not done")

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss", "--run", "sky").returncode == 0, 60), "seal")
    other = frames(1000, 1600) if CONTROL else frames(5000, 5600)
    need(c("feed", "dish", "--run", "sky", "--from", 1000, input=other).returncode == 0, "feed")
    for name in late:
        c.start(name)
    need(until(lambda: c("recover", "--machines", 6).returncode == 0 and "core" in run_names(c), 60), "recover")
    need(CONTROL or until(lambda: any("fork" in name for name in run_names(c))), "no fork")
    audits = []
    until(lambda: audits.append(c("audit", "--run", "core")) or audits[-1].stdout.startswith((b"diff", b"ident")), 25)
    print("runs:", runs(c), "audit:", audits[-1].stdout.decode() or said(audits[-1]))
    sys.exit(int(audits[-1].stdout.startswith(b"different")))
