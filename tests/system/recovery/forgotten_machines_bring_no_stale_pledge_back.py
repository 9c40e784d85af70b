#!/usr/bin/env python3
"""An old disk catches up before it votes, and input is written once.

A run is under way on seven machines, and five go off. The operator forgets them, as status advises, and the other two
acknowledge more. A power cut takes etcd. The five come back, one of the two is old, and the other is slow to boot.
With `three`, four go off, three go on, and two of those are old.

Right: the run waits for the absent machine. Seen: `read` exits 0 with half the rounds, and other bytes are acknowledged
for the rest. With --control no disk is old."""
# Bug: 1675
# Cases: three
import os
import shutil
import signal
import sys

from support.lab import F, Lab, copy, feed, need, power_off, runs, until

N = 500
data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7).returncode == 0, "submit")
    feed(c, data[:N * F], 0)
    x = until(lambda: c.saved() >= N and (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 7 and x, 60)
    need(x, "not healthy")
    head, *others = x["inputs"][0]["machines"]
    old = others[:2 if "three" in sys.argv else 1]
    gone = others[len(old):]
    for name in old:
        c.sig(name, signal.SIGSTOP)
        copy(c.root / name, c.root / f"{name}.snapshot")
        c.sig(name, signal.SIGCONT)
    c.sig("etcd", signal.SIGSTOP)  # So that none of them hears of another's end.
    power_off(c, gone)
    c.sig("etcd", signal.SIGCONT)
    for name in gone:
        need(until(lambda: c("forget", name).returncode == 0, 60), "forget")
    feed(c, data[N * F:], N)

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    for name in old * ("--control" not in sys.argv):
        copy(c.root / f"{name}.snapshot", c.root / name)
    for name in ["etcd", *others]:
        c.start(name)
    need(c("recover", "--machines", 6, timeout=90).returncode == 0, "recover")
    until(lambda: (x := c.status()) and x["end_is_proven"], 10)
    read = c("read", "--feed", "dish", timeout=15)
    again = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=10)
    print(f"read exits {read.returncode} with {len(read.stdout) // F} of {2 * N} rounds")
    print(f"other bytes for round {N}: exit {again.returncode},", again.stdout.split()[-2:])
    c.start(head)
    until(lambda: len(runs(c) or []) > 1, 5)
    print("with all machines back:", runs(c))
    sys.exit(int(again.returncode == 0 or (read.returncode == 0 and read.stdout != data)))
