#!/usr/bin/env python3
"""checker/promises/PROMISES.md, N13: a stop that was confirmed is never undone.

Three machines of six finish a run, and go off before etcd has their counts. The operator stops the run, and then seals
its feed with --accept-loss.

Right: it stays ended. Seen: it is running again. With --control nothing is sealed."""
# Bug: 1682
import os
import signal
import subprocess
import sys
import time

from support.lab import F, Lab, T, feed, need, power_off, runs, until

data = os.urandom(2000 * F)

with Lab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    need(c("submit", c.graph, "--machines", 6, "--rounds", 2000, "--rate", "max").returncode == 0, "submit")
    feed(c, data[:1000 * F], 0)
    need(until(c.healthy, 60), "not healthy")
    power_off(c, early)
    need(until(lambda: (x := c.status()) and x["inputs"][0]["open"] and sorted(x["inputs"][0]["machines"]) == late,
               60), "the feed did not move")
    sender = c.start("sender", [T, "feed", *c.at, "dish", "--from", 900], stdin=subprocess.PIPE)
    for first, end in (900, 1000), (1000, 2000):
        sender.stdin.write(data[first * F:end * F])
        sender.stdin.flush()
        need(until(lambda: f"acked {end}" in (c.root / "sender.log").read_text()), "not acknowledged")
        if end == 1000:
            time.sleep(3)
            c.sig("etcd", signal.SIGSTOP)  # So that it has no note of the last rounds.
    time.sleep(.3)
    for name in late:
        c.sig(name, signal.SIGSTOP)
    c.sig("etcd", signal.SIGCONT)
    time.sleep(.5)
    power_off(c, ["sender", *late])
    for name in early:
        c.start(name)
    need(until(lambda: runs(c)) == {"g": "done"}, "etcd did not hear that the run is done")
    need(until(lambda: c("stop", timeout=20).returncode == 0, 60), "stop")
    if "--control" not in sys.argv:
        need(until(lambda: c("seal", "dish", "--accept-loss").returncode == 0, 60), "seal")
    runs_again = until(lambda: runs(c) == {"g": "running"}, 10)
    print(runs(c))
    sys.exit(int(bool(runs_again)))
