#!/usr/bin/env python3
"""docs/runs.md: "An agent whose folder is another cluster's says `this folder has the runs of another cluster`, changes nothing, and exits."
Not if that cluster had only the one machine, as when a new machine is tried out by itself: an agent, an etcd, another key, and a `submit` that
waits for a second machine. Added to a healthy cluster, it stops every acknowledgement until `recover`, which then starts the stranger's graph."""
# Bug: 170
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as test, Lab() as c:
    test.cluster(0); test.agent("spare"); test("submit", test.graph, "--name", "trial", "--synthetic", 1, "--wait", 5)
    need(until(lambda: list((test.root / "spare").glob("plans/*.plan"))), "the trial left no plan")
    for name in list(test.procs): test.kill(name)
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(c("feed", "dish", input=os.urandom(100 * F)).returncode == 0, "feed")
    (test.root / "spare").rename(c.root / "spare"); c.agent("spare"); time.sleep(5)
    r = c("feed", "--run", "g", "dish", "--from", 100, input=os.urandom(100 * F), timeout=20); print("feed:", r.returncode, r.stderr)
    if r.returncode != 0: c("recover", "--machines", 4); time.sleep(3); print(c("runs").stdout.decode())
    sys.exit(int(r.returncode != 0 or "trial" in run_names(c)))
