#!/usr/bin/env python3
"""A guest can be audited while its host has the input, and output that loses every copy is computed again.

A guest computes rounds up to 800, and is done. Later its host forks at round 1,000, so both versions have all that the
guest has read. The operator deletes the fork. Then every copy of the guest's output is erased.

Right: the audit says `identical`, and the output is made again. Seen: the audit is refused, since the host "may have
other input", and the rounds are called lost. With --control both histories are fed the same."""
# Bug: 1941
import shutil
import sys

from support.lab import ctl, need, power_off, run_names, runs, said, status, until
from support.lab.guests import FRAME, GuestLab, frames

CONTROL = "--control" in sys.argv


def forks(c):
    return [name for name in run_names(c) if "fork" in name]


with GuestLab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    c.record("--rate", "max", "--machines", 6)
    c.feed_to(1000)
    host = next(c.root.glob("m*/runs/*")).name
    c.follow("core", "--to", 800)
    saved = c.must("read", "out", "--run", "core", "--follow")
    need(len(saved) == 800 * FRAME and until(lambda: (x := status(c, "sky")) and not x["problems"], 60), "not healthy")
    folder, = {path.name for path in c.root.glob("m*/runs/*")} - {host}
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    power_off(c, early)
    c.feed_to(2000)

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
    need(until(lambda: c("recover", "--machines", 6).returncode == 0, 60), "recover")
    need(CONTROL or until(lambda: forks(c)), "no fork")
    for fork in [] if CONTROL else forks(c):
        until(lambda: c("delete", "--run", fork).returncode == 0)
    need(until(lambda: sorted(run_names(c)) == ["core", "sky"] and c.has_input(0, 1000), 60), "the fork stays")
    audit = c("audit", "--run", "core", timeout=120)
    print("runs:", runs(c), "audit:", audit.stdout.decode() or said(audit))

    power_off(c, c.machines)
    for path in c.root.glob(f"m*/runs/{folder}/logs/1-*.log"):
        path.unlink()
    for name in c.machines:
        c.start(name)
    is_back = until(lambda: c("read", "out", "--run", "core", timeout=20).stdout == saved, 30)
    print("made again:", bool(is_back), "problems:", (status(c, "core") or {}).get("problems"))
    sys.exit(int(not is_back or audit.returncode != 0))
