#!/usr/bin/env python3
"""checker/promises/PROMISES.md, P1: the graph runs, and mends failures with no operator, while two machines, most of etcd, and the input are to be had.

One of five machines is down, so a feed has four whole copies. The power fails, and one of the four stays off. Three machines are up with all of the input,
and the feed takes no more."""
# Bug: 793
# Open: always
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(c.healthy, 60), "not healthy"); c.kill("m4")
    def four(): return (x := c.status()) and x["problems"] == ["machine m4 is down"] and x["inputs"][0]["open"] and len(x["inputs"][0]["machines"]) == 4
    need(until(four, 60), "no four copies"); feed(c, os.urandom(100 * F), 0); need(until(four, 60), "no four copies")
    power_off(c)
    for name in "etcd", "m0", "m1", "m2": c.start(name)
    need(until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == 3, 60), "not back")
    r = c("feed", "dish", "--from", 100, input=os.urandom(100 * F), timeout=10); print("feed:", r.returncode, (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0))
