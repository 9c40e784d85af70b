#!/usr/bin/env python3
"""docs/audits.md: while the run that a replay repeats is there, "the replay can be audited too, and output that loses
every copy is computed again".

A recording has a power cut at round 500, which costs nothing. Its rounds up to 800 are replayed. Later it forks at
round 1,000, so both versions have all that the replay read. A round of the replay then rots on every disk.

Right: it is computed again. Seen: it is called lost, and the audit is refused. With --control there is no power cut."""
# Bug: 1661
import os
import shutil
import sys

from support.lab import F, Lab, ctl, feed, flip, need, power_off, run_names, said, status, until

common, one, other = (os.urandom(1000 * F) for _ in "abc")
span = ["--run", "again", "--from", 300, "--to", 400]

with Lab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    need(c("submit", c.graph, "--rate", "max", "--machines", 6).returncode == 0, "submit")
    feed(c, common[:500 * F], 0)
    need(until(c.healthy, 60), "not healthy")
    if "--control" not in sys.argv:
        power_off(c, c.machines)
        for name in c.machines:
            c.start(name)
    feed(c, common, 0)
    need(until(c.healthy, 60), "not healthy")
    source = next(c.root.glob("m*/runs/*")).name
    need(c("replay", "--name", "again", "--to", 800).returncode == 0, "replay")
    need(until(lambda: (x := status(c, "again")) and not x["problems"], 60), "the replay lacks a copy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    power_off(c, early)
    feed(c, one, 1000)

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss").returncode == 0, 60), "seal")
    feed(c, other, 1000)
    for name in late:
        c.start(name)
    need(until(lambda: c("recover", "--machines", 6).returncode == 0 and "fork" in str(run_names(c)), 60), "no fork")
    need(until(lambda: len(c("read", "--feed", "dish", "--run", "g").stdout) == 2000 * F, 60), "the run has no end")
    audit = c("audit", "--run", "again")
    print("audit:", audit.stdout.decode() or said(audit))

    saved = c("read", "out", *span).stdout
    need(len(saved) == 100 * F, "read")
    files = [path for path in c.root.glob("m*/runs/*/logs/1-*.log") if source not in path.parts]
    places = [(path, at) for path in files if (at := path.read_bytes().find(saved[:F])) >= 0]
    need(len(places) >= 2, "the round was not found")
    for place in places:
        flip(*place)
    reads = []
    whole = until(lambda: reads.append(c("read", "out", *span, timeout=20)) or reads[-1].stdout == saved, 20)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} of 100 rounds: {said(reads[-1])}")
    sys.exit(int(not whole or audit.returncode != 0))
