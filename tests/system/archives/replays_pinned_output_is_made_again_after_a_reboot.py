#!/usr/bin/env python3
"""docs/audits.md: while a replay's input is there, "output that loses every copy is computed again".
A span is pinned in the run that it repeats, which then trims past the pin. One machine is restarted. Later a round of
the replay within the pin rots on every disk, and is called lost, though an audit has just computed it.
With `erased`, the replay's output is erased on every disk instead. With --control no machine is restarted."""
# Bug: 1640
# Cases: erased
import os
import sys
import time

from support.lab import F, Lab, feed, flip, need, power_off, said, status, until

options = ["--name", "sky", "--rate", "max", "--checkpoint-every", 500, "--retain", 6000, "--machines", 3]
span = ["--run", "again", "--from", 2100, "--to", 2800]


def is_clean(c):
    return until(lambda: (x := status(c, "again")) and not x["problems"], 60)


with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, *options).returncode == 0, "submit")
    feed(c, os.urandom(5900 * F), 0)
    need(until(lambda: c.saved() >= 5900), "not saved")
    source = next(c.root.glob("m*/runs/*")).name
    need(c("pin", "--from", 2000, "--to", 3000).returncode == 0, "pin")
    need(c("replay", "--name", "again").returncode == 0, "replay")
    feed(c, os.urandom(4500 * F), 5900)
    need(until(lambda: (x := status(c, "sky")) and x["inputs"][0]["first"] > 3600), "not trimmed")
    need(is_clean(c), "it lacks a copy")
    if len(sys.argv) == 1:
        c.kill("m2")
        need(until(lambda: (x := status(c, "again")) and "machine m2 is down" in x["problems"], 60), "m2 is up")
        time.sleep(2)
        c.start("m2")
        need(is_clean(c), "m2 did not return")
    saved = c("read", "out", *span).stdout
    audit = c("audit", *span)
    need(len(saved) == 700 * F and audit.returncode == 0, ("those rounds cannot be run again", said(audit)))

    files = [path for path in c.root.glob("m*/runs/*/logs/1-*.log") if source not in path.parts]
    if "erased" in sys.argv:
        power_off(c, c.machines)
        for path in files:
            path.unlink()
        for machine in c.machines:
            c.start(machine)
    else:
        places = [(path, at) for path in files if (at := path.read_bytes().find(saved[:F])) >= 0]
        need(len(places) >= 2, "the round was not found")
        for place in places:
            flip(*place)
    reads = []
    whole = until(lambda: reads.append(c("read", "out", *span, timeout=20)) or reads[-1].stdout == saved, 20)
    print(f"read: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} of 700 rounds: {said(reads[-1])}")
    sys.exit(int(not whole))
