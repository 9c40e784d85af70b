#!/usr/bin/env python3
"""An export that exits 0 can be audited, and is `identical`.

Three machines of six log rounds 1,000 to 1,999 of a recording, and a guest computes them. The other three go on from a
snapshot of etcd, and are fed other rounds. After `recover` the first input is a fork, and the operator is told to
export what must last. He exports the guest.

Right: the archive has the input that the guest read, or the export is refused. Seen: it exits 0, with the guest's
output and the other version's input, and the audit says `different`. With --control both histories are fed the same."""
# Bug: 1940
import os
import shutil
import sys

from support.lab import ctl, need, power_off, run_names, runs, said, status, tl, until
from support.lab.guests import GuestLab, frames

CONTROL = "--control" in sys.argv

with GuestLab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    c.record("--rate", "max", "--machines", 6)
    c.feed_to(1000)
    need(until(c.healthy, 60), "not healthy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    power_off(c, early)
    c.follow("core", "--to", 2000)
    c.feed_to(2000, "core")
    need(until(lambda: (runs(c) or {}).get("core") == "done", 60), "the guest is not done")

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss", "--run", "sky").returncode == 0, 60), "seal")
    other = frames(1000, 2000) if CONTROL else frames(5000, 6000)
    need(c("feed", "dish", "--run", "sky", "--from", 1000, input=other).returncode == 0, "feed")
    for name in late:
        c.start(name)
    need(until(lambda: c("recover", "--machines", 6).returncode == 0 and "core" in run_names(c), 60), "recover")
    need(CONTROL or until(lambda: any("fork" in name for name in run_names(c))), "no fork")
    need(until(lambda: c("read", "--feed", "dish", "--run", "sky", "--from", 1000).stdout == other, 60), "the host")
    need(until(lambda: status(c, "core") and c("read", "out", "--run", "core").returncode == 0, 60), "the guest")

    for fork in (name for name in run_names(c) if name.startswith("sky-fork")):
        for refused in (c("export", c.root / "spans", "--run", fork, "--follow"),
                        c("switch", "--at", "now", "--next", fork, "next", c.root / "sky.toml")):
            assert refused.returncode == 2 and f"run {fork} is a fork" in said(refused), refused

    export = c("export", c.root / "archive", "--run", "core", "--quick")  # A large one is not run again either.
    print("runs:", runs(c), "export:", export.returncode, said(export))
    if export.returncode != 0:
        sys.exit(int(CONTROL or export.returncode not in (1, 2)))
    audit = tl("audit", c.root / "archive")
    print("audit:", audit.stdout.decode() or said(audit))
    sys.exit(int(audit.returncode != 0))
