#!/usr/bin/env python3
"""A pin keeps its span, and outlasts a recovery. Once --retain is `all`, nothing more is deleted.

A run with --retain is under way on seven machines. While five are off, the operator pins a span, or with `retain`
lifts the retention. A power cut takes etcd. The five come back, one of the other two is old, and the last boots late.

Right: with all machines back, some run has the span. Seen: the run has gone on without that order, and trimmed it.
With --control no disk is old."""
# Bug: 1678
# Cases: retain
import os
import shutil
import signal
import sys

from support.lab import F, Lab, copy, feed, need, power_off, run_names, said, until

N = 3000
data = os.urandom(N * F)
with Lab() as c:
    def read(run="g"):
        return c("read", "--feed", "dish", "--from", 1000, "--to", 2000, "--run", run, timeout=10)

    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7, "--retain", N).returncode == 0, "submit")
    feed(c, data, 0)
    x = until(lambda: c.saved() >= N and (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 7 and x, 60)
    need(x, "not healthy")
    late, old, *gone = x["inputs"][0]["machines"]
    c.sig(old, signal.SIGSTOP)
    copy(c.root / old, c.root / "snapshot")
    c.sig(old, signal.SIGCONT)
    c.sig("etcd", signal.SIGSTOP)  # So that none of them hears of another's end.
    power_off(c, gone)
    c.sig("etcd", signal.SIGCONT)
    order = ["submit", c.graph, "--retain", "all"]
    if "retain" not in sys.argv:
        order = ["pin", "--from", 1000, "--to", 2000, "--name", "burst"]
    need(until(lambda: c(*order).returncode == 0, 60), "the order")

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    if "--control" not in sys.argv:
        copy(c.root / "snapshot", c.root / old)
    for name in ["etcd", old, *gone]:
        c.start(name)
    need(c("recover", "--machines", 6, timeout=90).returncode == 0, "recover")
    if c("feed", "dish", "--from", N, input=os.urandom(4 * N * F), timeout=15).returncode == 0:
        until(lambda: "trimmed" in said(read()), 20)
    c.start(late)
    is_kept = until(lambda: any(read(run).stdout == data[1000 * F:2000 * F] for run in run_names(c)), 25)
    for run in run_names(c):
        print(run, "says:", said(read(run)))
    sys.exit(int(not is_kept))
