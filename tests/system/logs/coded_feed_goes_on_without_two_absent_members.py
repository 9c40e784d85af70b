#!/usr/bin/env python3
"""checker/promises/PROMISES.md, P1: the graph runs while two machines, most of etcd, and the input are to be had.

Five machines lose their power, and two stay off. Three are up with all of the coded input, and the feed takes no
more."""
# Bug: 793
# Open: always
import os
import sys

from support.lab import F, Lab, feed, need, power_off, until

with Lab() as c:
    c.cluster(5)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    feed(c, os.urandom(100 * F), 0)
    need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 5, 60), "not healthy")
    c.kill("etcd")
    power_off(c)
    for name in "etcd", "m0", "m1", "m2":
        c.start(name)
    need(until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == 3, 60), "not back")
    r = c("feed", "dish", "--from", 100, input=os.urandom(100 * F), timeout=10)
    print("feed:", r.returncode, (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0))
