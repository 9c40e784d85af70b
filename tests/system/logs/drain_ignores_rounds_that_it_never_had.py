#!/usr/bin/env python3
"""Promise S8: `drain` returns when nothing depends on the machine.

One round of a feed has decayed on its three disks. A machine that joined later, and has only later rounds, is drained while others are off, so that it has to wait.
After 12 s `drain` exits 1, and says that the machine cannot be released since it keeps a damaged copy. It has none, and is released once the others are back."""
# Bug: 858
import sys
sys.dont_write_bytecode = True
from support.lab import *

def machine(name): return next((m for m in (c.status() or {}).get("machines", []) if m["name"] == name), {})
def first_files(m): return [f for f in log_files(c.root / m) if int(f.name.split("-")[2].split(".")[0]) <= 100 and f.stat().st_size > 0]
def is_lost():
    decay([f for m in everyone for f in first_files(m)], frames[100 * F:][:F])
    return c("read", "--feed", "dish", "--to", 1000) and "has lost every copy" in str((c.status() or {}).get("problems"))

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit")
    need(until(c.healthy, 60), "not healthy"); feed(c, frames := os.urandom(1000 * F), 0); need(until(c.healthy, 60), "not healthy")
    later = ["m3", "m4", "m5"]; [c.agent(m) for m in later]
    need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 6, 90), "the feed has not spread"); feed(c, os.urandom(1000 * F), 1000)
    need(c("stop").returncode == 0 and until(c.healthy, 90), "stop")
    # A busy host may have had the first rounds copied to other machines.
    everyone = c.machines + later; need(drained := next((m for m in reversed(everyone) if not first_files(m)), None), "all have the first rounds")
    need(until(is_lost, 90), "the round is still there")
    away = [m for m in everyone if m != drained][2:]; power_off(c, [drained, *away])
    need(until(lambda: c("drain", drained, timeout=3) and machine(drained).get("drained"), 60), "not drained")
    c.start(drained); need(until(lambda: machine(drained).get("up"), 60), "it is not back")
    drain = c.start("drain", [T, "drain", *c.at, drained]); until(lambda: drain.poll() is not None, 16)
    for m in away: c.start(m)
    until(lambda: drain.poll() is not None, 120); print("drain:", drain.returncode, (c.root / "drain.log").read_text())
    sys.exit(int(drain.returncode != 0))
