#!/usr/bin/env python3
"""checker/promises/PROMISES.md, F11: feeds that wait because only two machines take work go on when a third is back.

Five of seven machines go off at once, but not the feed's head. One of them returns.

Right: the feed takes input. Seen: it waits for a fourth. With --control two return."""
# Bug: 1676
import os
import signal
import sys

from support.lab import F, Lab, feed, need, power_off, until

N = 500
with Lab() as c:
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7).returncode == 0, "submit")
    feed(c, os.urandom(N * F), 0)
    x = until(lambda: c.saved() >= N and (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 7 and x, 60)
    need(x, "not healthy")
    gone = x["inputs"][0]["machines"][2:]
    c.sig("etcd", signal.SIGSTOP)  # So that none of them hears of another's end.
    power_off(c, gone)
    c.sig("etcd", signal.SIGCONT)
    need(until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == 2, 60), "they are not down")
    for name in gone[:2 if "--control" in sys.argv else 1]:
        c.start(name)
    done = c("feed", "dish", "--from", N, input=os.urandom(N * F), timeout=25)
    until(lambda: c.saved() >= 2 * N, 5)
    print(f"feed exits {done.returncode}, {c.saved()} rounds are saved;", until(c.status)["problems"])
    sys.exit(int(done.returncode != 0))
