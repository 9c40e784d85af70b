#!/usr/bin/env python3
"""INTERFACE.md: a link's `peak` is the most that it has held in the whole run.

A node is paused for a moment, so that its link fills, and status shows that. Later the power is cut, and etcd and the disk of the link's writer are lost.
After `recover`, status has a lower peak. While a run is live, only those two have it. With `disk-kept` only etcd is lost, and that holds."""
# Bug: 276
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('"input"', '"input"\nmachine = "m1"').replace('"mix"', '"mix"\nmachine = "m2"').replace("rate = 2000", "rate = 100"))
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    pid = until(lambda: (x := c.status()) and x["nodes"] and x["nodes"][1]["pid"]); need(pid, "no node")
    os.kill(pid, signal.SIGSTOP); need(c("feed", "dish", input=os.urandom(100 * F)).returncode == 0, "feed"); time.sleep(1.5); os.kill(pid, signal.SIGCONT)
    need(until(lambda: c.saved() >= 100), "not saved"); time.sleep(4); before = c.status()["links"][0]["peak"]
    for m in c.machines: c.sig(m, signal.SIGSTOP)
    for m in c.machines: c.kill(m)
    empty_etcd(c)
    if "disk-kept" not in sys.argv: shutil.rmtree(c.root / "m1")
    for m in c.machines: c.start(m)
    c("recover", "--machines", 3); x = until(lambda: (x := c.status()) and x["links"] and x); need(x, "no status")
    print(f"peak before: {before}; after the recovery: {x['links'][0]['peak']}")
    sys.exit(int(x["links"][0]["peak"] < before))
