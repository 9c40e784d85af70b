#!/usr/bin/env python3
"""checker/promises/PROMISES.md, P1: the graph runs while two machines, most of etcd, and the input are to be had.

Three of five machines are off. A feed is not acknowledged until a third is back, since two disks cannot keep promise 5."""
# Bug: 928
# Open: always
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(x := until(c.healthy, 60), "not healthy")
    power_off(c, x["inputs"][0]["machines"][2:]); need(len(c.procs.keys() & set(c.machines)) == 2, "not two machines")
    r = c("feed", "dish", input=os.urandom(100 * F), timeout=10); print("feed:", r.returncode, (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0))
