#!/usr/bin/env python3
"""S2, S11: within a guest's pin `audit` works, and output that loses every copy is computed again.

A backup of everything is started, and the host is deleted there. The original disks return. They have a later pin of
the guest's, so the host is back under its name, with all its input. Then every copy of the guest's output is erased.

Right: the audit says `identical`, and the output is made again. Seen: the host "has been deleted", and the rounds are
lost. With --control the host is only stopped in the backup."""
# Bug: 2241
import sys

from support.lab import copy, need, ok, power_off, runs, said, status, until
from support.lab.guests import GuestLab

SPAN = ["--from", 1500, "--to", 1600]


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


with GuestLab() as c:
    c.cluster(3)
    everything = ["etcd", *c.machines]
    c.record("--rate", 2000, "--machines", 3)
    c.follow("core", "--to", 2000)
    c.feed_to(1000, "core")
    # The output leads by a link's delay. A backup with some of that left to make would fork the guest.
    c.must("read", "--run", "core", "out", "--follow", "--from", 1031, "--to", 1032)
    keep("backup")
    restart_from("backup", [])
    c.feed_to(2000, "core")
    ok(c.pin("core", "burst", 1500, 1600))
    saved = c.must("read", "out", "--run", "core", *SPAN)
    keep("original")

    restart_from("backup", everything)
    for run in "core", "sky":
        c.must("stop", "--run", run)
    need("--control" in sys.argv or until(lambda: c("delete", "--run", "sky").returncode == 0, 60), "delete")
    restart_from("original", c.machines)
    need(until(lambda: c.has_input(0, 2000), 60), "the host is not back")
    until(lambda: c("audit", "--run", "core", *SPAN).returncode == 0, 3)
    audit = c("audit", "--run", "core", *SPAN)
    print("runs:", runs(c), "audit:", audit.stdout.decode() or said(audit))

    power_off(c, c.machines)
    for path in c.root.glob("m?/runs/*/logs/1-*.log"):
        path.unlink()
    for name in c.machines:
        c.start(name)
    is_back = until(lambda: c("read", "out", "--run", "core", *SPAN, timeout=5).stdout == saved,
                    60 if audit.returncode == 0 else 10)
    print("made again:", bool(is_back), "problems:", (status(c, "core") or {}).get("problems"))
    sys.exit(int(not is_back or audit.returncode != 0))
