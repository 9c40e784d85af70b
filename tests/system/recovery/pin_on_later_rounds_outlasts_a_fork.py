#!/usr/bin/env python3
"""A loss. S11: "A pin keeps its span of every log", and docs/runs.md: "A pin stays unless a history that knew of it has let it go".

A rack misses part of the night, in which the rest trim. Then etcd is lost, and the rack is recovered first. It takes no input, but `pin` on rounds that are yet to
come exits 0. The rest come back. The rack's version becomes a fork, and takes the pin along, though it will never have those rounds. The run takes them, and trims them.
Most times the fork is then deleted by itself, pin and all, and status shows no problem. With CONTROL=1 the rest have trimmed nothing, so there is no fork, and the pin holds.

Cause: the pin holds the input from its checkpoint "for now" on, which the rest have trimmed, so the version is kept as a fork (cluster/versions.cpp), and
absorb_orders_of_fork (cluster/reconcile.cpp) left the run none of a fork's pins, even one that lies wholly beyond the fork's end."""
# Bug: 996
import sys
sys.dont_write_bytecode = True
from support.lab import *

CONTROL = "CONTROL" in os.environ
def dish(): return (x := status(c, "g")) and x["inputs"] and x["inputs"][0] or {"first": 0, "acked": 0}
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5, "--synthetic", 1, "--retain", 20000 if CONTROL else 4000, "--checkpoint-every", 500).returncode == 0, "submit")
    need(until(lambda: c.saved() > 2000 and c.healthy(), 60), "not saved")
    rack = until(c.status)["inputs"][0]["machines"][-2:]; rest = [m for m in c.machines if m not in rack]
    power_off(c, rack); then = dish()["acked"]
    need(until(lambda: dish()["acked"] > then + 2000 if CONTROL else dish()["first"] > then, 90), "the rest did not go on"); end = dish()["acked"]
    power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *rack]: c.start(name)
    done = c("recover", "--machines", 2, "--wait", 90, timeout=120); need(done.returncode == 0, done.stderr)
    first = end + 6000; span = ["--run", "g", "--from", first, "--to", first + 500]
    done = c("pin", *span, "--name", "burst", timeout=60); print("pin:", done.returncode, said(done))
    if done.returncode != 0: sys.exit(0)  # It has promised nothing.
    for m in rest: c.start(m)
    need(until(lambda: dish()["first"] > first + 8000, 180), ("the run did not go on", c.status()))
    reads = {name: c("read", "--feed", "dish", *span[2:], "--run", name, timeout=20) for name in until(lambda: runs(c))}
    for name, done in reads.items(): print(f"run {name}: pins {(status(c, name) or {}).get('pins')}; read exits {done.returncode} with {len(done.stdout) // F} rounds {said(done)}")
    sys.exit(int(all(len(done.stdout) != 500 * F for done in reads.values())))
