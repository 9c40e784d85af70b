#!/usr/bin/env python3
"""A loss, which the fix of 996 missed. S11: "A pin keeps its span of every log", and docs/runs.md: "the run gets those too whose rounds were still to come".

As in 996, a rack misses part of the night, in which the rest trim. Then etcd is lost, and the rack is recovered first. `pin` exits 0 for a span that begins just beyond the rack's
end, and goes on beyond all that any machine has. The rest come back. They have trimmed the span's first rounds, so the run takes none of the pin. It then takes the rounds
that were still to come, and trims them too. With CONTROL=1 the span begins beyond what the rest have trimmed, and the same rounds stay.

Cause: absorb_orders_of_fork (cluster/reconcile.cpp) dropped the whole pin if `pin.span.first < first`, rather than keep what is left of it."""
# Bug: 997
import sys
sys.dont_write_bytecode = True
from support.lab import *

def dish(): return (x := status(c, "g")) and x["inputs"] and x["inputs"][0] or {"first": 0, "acked": 0}
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5, "--synthetic", 1, "--retain", 4000, "--checkpoint-every", 500).returncode == 0, "submit")
    need(until(lambda: c.saved() > 2000 and c.healthy(), 60), "not saved")
    rack = until(c.status)["inputs"][0]["machines"][-2:]; rest = [m for m in c.machines if m not in rack]
    power_off(c, rack); then = until(lambda: dish()["acked"])
    need(until(lambda: dish()["first"] > then + 2000, 90), "the rest did not go on"); end = until(lambda: dish()["acked"])
    power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *rack]: c.start(name)
    done = c("recover", "--machines", 2, "--wait", 90, timeout=120); need(done.returncode == 0, done.stderr)
    first = end + 6000
    done = c("pin", "--run", "g", "--from", end if "CONTROL" in os.environ else then + 1000, "--to", first + 500, "--name", "burst", timeout=60); print("pin:", done.returncode, said(done))
    need(done.returncode == 0, "pin")
    for m in rest: c.start(m)
    need(until(lambda: dish()["first"] > first + 8000, 180), ("the run did not go on", c.status()))
    reads = {name: c("read", "--feed", "dish", "--from", first, "--to", first + 500, "--run", name, timeout=10) for name in until(lambda: runs(c))}
    for name, done in reads.items(): print(f"run {name}: pins {(status(c, name) or {}).get('pins')}; read exits {done.returncode} with {len(done.stdout) // F} rounds {said(done)}")
    print("problems:", (status(c, "g") or {}).get("problems"))
    sys.exit(int(all(len(done.stdout) != 500 * F for done in reads.values())))
