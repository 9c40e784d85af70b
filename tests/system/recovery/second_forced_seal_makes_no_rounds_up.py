#!/usr/bin/env python3
"""Machines that are merely away cost no round, and rounds that a forced seal gave up return with their disks.

Three machines of six acknowledge rounds up to 2,000, and go off. The other three are sealed with --accept-loss, are fed
other rounds up to 1,500, and go off too. The first three return, so their rounds become a fork, and the run is sealed
again. Then all six are up, with every disk intact.

Right: each run can be read to its end, and the graph goes on. With the bug, the seal ends the run at the fork's 2,000,
rounds 1,500 to 1,999 are called lost, and the graph stands there. With `unsealed` there is no second seal, and the feed
stays closed for want of those rounds. With --control the fork is the shorter one."""
# Bug: 1648
# Cases: unsealed
import os
import signal
import subprocess
import sys
import time

from support.lab import F, Lab, T, feed, need, power_off, run_names, runs, said, status, until

ON_RUN = ["--run", "g"]


def open_on(c, machines):
    """The feed's end, once it is open on just those."""
    log = (x := status(c, "g")) and x["inputs"][0]
    return log and log["open"] and sorted(log["machines"]) == machines and log["acked"]


def feed_and_cut_power(c, first, end):
    (c.root / "sender.log").write_text("")
    sender = c.start("sender", [T, "feed", *c.at, *ON_RUN, "dish", "--from", first], stdin=subprocess.PIPE)
    for start, stop in (first, first + 10), (first + 10, end):
        sender.stdin.write(os.urandom((stop - start) * F))
        sender.stdin.flush()
        need(until(lambda: f"acked {stop}" in (c.root / "sender.log").read_text()), "not acknowledged")
        need(stop == end or until(lambda: (x := status(c, "g")) and x["outputs"][0]["saved"] >= stop), "not saved")
        time.sleep(1)
        c.sig("etcd", signal.SIGSTOP)  # So that it has no note of the last rounds.
    power_off(c)


def seal_on(c, machines):
    for name in ["etcd", *machines]:
        c.start(name)
    need(until(lambda: c("seal", "dish", "--accept-loss", *ON_RUN) and until(lambda: open_on(c, machines), 5), 90),
         "seal")
    return until(lambda: open_on(c, machines))


with Lab() as c:
    c.cluster(6)
    early, late = c.machines[::2], c.machines[1::2]
    need(c("submit", c.graph, "--rate", "max", "--machines", 6).returncode == 0, "submit")
    feed(c, os.urandom(1000 * F), 0)
    need(until(c.healthy, 60), "not healthy")
    power_off(c, early)
    need(until(lambda: open_on(c, late), 60), "the feed did not move")
    feed_and_cut_power(c, 1000, 1200 if "--control" in sys.argv else 2000)
    feed_and_cut_power(c, seal_on(c, early), 1500)
    if "unsealed" in sys.argv:
        for name in ["etcd", *late]:
            c.start(name)
        need(until(lambda: len(run_names(c)) > 1, 60), "no fork")
        time.sleep(5)
    else:
        print("the second seal ends the run at", seal_on(c, late))
    for name in early:
        c.start(name)
    reads = {}

    def all_can_be_read():
        reads.update({run: c("read", "--feed", "dish", "--run", run, timeout=10) for run in run_names(c)})
        has_its_own = "g" in reads and len(reads["g"].stdout) == 1500 * F
        return len(reads) > 1 and has_its_own and all(read.returncode == 0 for read in reads.values())

    whole = until(all_can_be_read, 30)
    print("runs:", runs(c), {run: (len(read.stdout) // F, said(read)) for run, read in reads.items()})
    sys.exit(int(not whole))
