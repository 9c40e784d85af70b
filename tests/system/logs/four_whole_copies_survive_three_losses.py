#!/usr/bin/env python3
"""docs/promises.md: a feed on four machines, of five or more in service, may lose three "once all `n` have it".

Two machines of six are off, and all four others have 1,000 rounds. The two return, and status is clean. Then three of
the four lose their disks.

Right: the fourth has the rounds. Seen: it was told to delete them. With --control only two disks are lost."""
# Bug: 1647
import contextlib
import os
import shutil
import sys

from support.lab import F, Lab, feed, log_files, need, power_off, said, until

data = os.urandom(2000 * F)
four = ["m1", "m2", "m4", "m5"]


def has_the_rounds(machine):
    with contextlib.suppress(FileNotFoundError):
        return any(data[999 * F:1000 * F] in path.read_bytes() for path in log_files(c.root / machine))


with Lab() as c:
    c.cluster(6)
    need(c("submit", c.graph, "--rate", "max", "--machines", 6).returncode == 0 and until(c.healthy, 60), "submit")
    power_off(c, ["m0", "m3"])
    need(until(lambda: (x := c.status()) and sorted(x["inputs"][0]["machines"]) == four, 60), "the feed did not move")
    feed(c, data[:1000 * F], 0)
    need(until(lambda: all(map(has_the_rounds, four))), "not all four have the rounds")
    for machine in "m0", "m3":
        c.start(machine)
    need(until(c.healthy, 60), "they did not return")
    feed(c, data[1000 * F:], 1000)
    need(c("stop").returncode == 0 and until(lambda: (x := c.status()) and not x["problems"], 60), "not clean")
    until(lambda: not all(map(has_the_rounds, four)), 10)
    lost = list(filter(has_the_rounds, four))[:2 if "--control" in sys.argv else 3]
    power_off(c, lost)
    for machine in lost:
        shutil.rmtree(c.root / machine)
        c.start(machine)
    reads = []
    whole = until(lambda: reads.append(c("read", "--feed", "dish", timeout=20)) or reads[-1].stdout == data, 15)
    print(f"without {lost}: exit {reads[-1].returncode}, {len(reads[-1].stdout) // F} rounds: {said(reads[-1])}")
    sys.exit(int(not whole))
