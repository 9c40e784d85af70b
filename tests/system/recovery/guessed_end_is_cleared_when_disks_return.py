#!/usr/bin/env python3
"""docs/runs.md, of `forget` and `seal --accept-loss` after a recovery: "If the disks come back after all, their rounds are added, and it can go on."
Not with two feeds, of which one went on while the other was closed. There is only one history, and every disk comes back intact, but the run
takes no more input for good, and status says to bring back disks that are there."""
# Bug: 177
import sys
sys.dont_write_bytecode = True
from support.lab import *

TWO = GRAPH.replace('stage = "input"', 'stage = "input"\nmachine = "m0"') + '[[node]]\nname = "far"\nstage = "input"\nmachine = "m3"\n[[link]]\nfrom = "far"\nto = "sum"\n'
with Lab() as c:
    feed = lambda name, first, wait=30: c("feed", name, "--from", first, input=os.urandom(100 * F), timeout=wait).returncode == 0
    c.graph.write_text(TWO); c.cluster(4); need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit")
    need(feed("dish", 0) and feed("far", 0) and until(c.healthy), "feed"); time.sleep(1)
    members = next(x["machines"] for x in c.status()["inputs"] if x["name"] == "far"); away = [m for m in members if m != "m0"][:2]
    for m in away: c.sig(m, signal.SIGKILL)  # feed far is closed now, and dish goes on
    for m in away: c.kill(m)
    need(feed("dish", 100), "dish did not go on"); time.sleep(1)
    empty_etcd(c); need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended"); need(c("recover", "--machines", 2).returncode == 0, "recover")
    for m in away: need(c("forget", m).returncode == 0, "forget")
    time.sleep(2); print("seal:", c("seal", "far", "--accept-loss").stdout)
    for m in away: c.start(m)
    proven = until(lambda: (x := c.status()) and x["end_is_proven"], 60); x = c.status()
    print("up:", [m["name"] for m in x["machines"] if m["up"]], "runs:", run_names(c), "problems:", x["problems"])
    sys.exit(int(not (proven and feed("far", 100))))
