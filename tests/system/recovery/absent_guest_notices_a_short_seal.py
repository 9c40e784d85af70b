#!/usr/bin/env python3
"""docs/guests.md: a guest fails if its host has less input than it has read.

All of a guest's machines are off when `seal --accept-loss` ends its host's feed 1,000 rounds short, and the feed is
given other bytes. The guest has no checkpoint to go on from. Its machines return with its output, but not that input.

Right: the guest fails, and its audit says that the host may have other input. Seen: the audit says `different`."""
# Bug: 1943
import signal
import subprocess
import sys
import time

from support.lab import T, copy, need, power_off, said, status, until
from support.lab.guests import FRAME, GuestLab, frames


def send(c, first, count):
    c.procs["sender"].stdin.write(frames(c.fed, c.fed + count))
    c.procs["sender"].stdin.flush()
    c.fed += count
    need(until(lambda: f"acked {c.fed}" in (c.root / "sender.log").read_text(), 60), "not acknowledged")
    need(until(lambda: (c.root / "reader.log").stat().st_size >= (c.fed - first) * FRAME, 60), "not saved")
    time.sleep(2)  # Until every member has them.


def machines_of(c, run, logs):
    return (x := status(c, run)) and sorted(x[logs][0]["machines"])


with GuestLab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    c.record("--rate", "max", "--machines", 6, "--retain", 1000)
    need(until(c.healthy, 60), "not healthy")
    host = until(lambda: next(c.root.glob("m?/runs/*"), None)).name
    c.follow("core")
    c.trim_past(0, "core", run="core")
    power_off(c, early)
    need(until(lambda: machines_of(c, "sky", "inputs") == machines_of(c, "core", "outputs") == late, 60), "no move")
    first = c.fed
    c.start("sender", [T, "feed", *c.at, "--run", "sky", "dish", "--from", first], stdin=subprocess.PIPE)
    c.start("reader", [T, "read", *c.at, "--run", "core", "out", "--follow", "--from", first],
            stderr=subprocess.DEVNULL)
    send(c, first, 100)
    c.sig("etcd", signal.SIGSTOP)  # So that it has no note of the last rounds.
    for name in late:
        copy(c.root / name / "runs" / host, c.root / f"{name}.old")
    send(c, first, 1000)
    power_off(c)
    for name in late:
        copy(c.root / f"{name}.old", c.root / name / "runs" / host)
    for name in early:
        for path in [*c.root.glob(f"{name}/runs/*/checkpoints/*"), *c.root.glob(f"{name}/runs/*/stretches/*")]:
            path.unlink()
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss", "--run", "sky").returncode == 0, 60), "seal")
    end = until(lambda: status(c, "sky"))["inputs"][0]["acked"]
    need(end < c.fed, "the feed was not cut short")
    c.must("feed", "dish", "--run", "sky", "--from", end, input=bytes(100 * FRAME))
    time.sleep(5)  # A guest that could go on would have by now.
    for name in late:
        c.start(name)
    failure = until(lambda: (status(c, "core") or {}).get("failure"), 60)
    until(lambda: "may have other input" in said(c("audit", "--run", "core", timeout=120)), 30)
    audit = c("audit", "--run", "core", timeout=120)
    print("failure:", failure, "audit:", audit.stdout.decode() or said(audit))
    sys.exit(int(not failure or "may have other input" not in said(audit)))
