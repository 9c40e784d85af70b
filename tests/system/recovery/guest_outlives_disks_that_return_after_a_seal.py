#!/usr/bin/env python3
"""A guest saves every round whatever fails, and fails for want of input only behind its host's retention.

A feed's machines are off, so it is sealed with --accept-loss, and its sender sends the same frames again. Then those
machines return. etcd loses nothing, and nobody runs `recover`.

Right: the guest goes on with its host. Seen: it fails with "since a recovery, run g may have other input", and cannot
be resumed, though the fork deletes itself for having the same bytes. With --control the machines stay off."""
# Bug: 1486
import os
import signal
import subprocess
import sys

from support.lab import F, Lab, T, feed, need, power_off, run_names, runs, said, status, until

ON_HOST = ["--run", "g"]
data = os.urandom(3000 * F)


def send(c, first, end):
    feed(c, data[first * F:end * F], first, *ON_HOST)


with Lab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    guest = ["submit", c.graph, "--name", "guest", "--feeds-of", "g"]
    need(c("submit", c.graph, "--machines", 6).returncode == 0 and c(*guest).returncode == 0, "submit")
    send(c, 0, 1000)
    need(until(c.healthy, 60), "not healthy")
    power_off(c, early)
    need(until(lambda: (x := status(c, "g")) and x["inputs"][0]["open"] and sorted(x["inputs"][0]["machines"]) == late,
               60), "the feed did not move")
    sender = c.start("sender", [T, "feed", *c.at, *ON_HOST, "dish", "--from", 900], stdin=subprocess.PIPE)
    for first, end in (900, 1000), (1000, 2000):
        sender.stdin.write(data[first * F:end * F])
        sender.stdin.flush()
        need(until(lambda: f"acked {end}" in (c.root / "sender.log").read_text()), "not acknowledged")
        if end == 1000:
            c.sig("etcd", signal.SIGSTOP)  # So that it has no note of the last rounds.
    power_off(c, ["etcd", "sender", *late])
    for name in ["etcd", *early]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss", *ON_HOST).returncode == 0, 60), "seal")
    send(c, 1000, 2000)
    for name in [] if "--control" in sys.argv else late:
        c.start(name)
    until(lambda: (runs(c) or {}).get("guest") == "failed", 15)
    need(until(lambda: sorted(run_names(c)) == ["g", "guest"], 60), "a fork stays")
    send(c, 2000, 3000)
    print("runs:", runs(c), "and to resume the guest:", said(c(*guest)))
    host, own = (c("read", "out", "--run", run, "--follow", "--to", 3000, timeout=20).stdout for run in ("g", "guest"))
    need(len(host) == 3000 * F, "the host did not go on")
    print(f"the guest has {len(own) // F} rounds of 3000")
    sys.exit(int(own != host))
