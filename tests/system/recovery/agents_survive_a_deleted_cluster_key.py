#!/usr/bin/env python3
"""docs/runs.md: `recover` "is also the remedy if only some of etcd's keys have been deleted or changed", and one absent machine "does not hold
the runs up". If the key is /tidelock/cluster and a machine is away, `recover` makes every agent exit, and they exit again whenever they are started."""
# Bug: 172
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 500; data = os.urandom(N * F); names = [f"night{i}" for i in range(8)]
with Lab() as c:
    c.cluster(5)
    for name in names:
        need(c("submit", c.graph, "--machines", 5, "--name", name).returncode == 0, "submit")
        need(c("feed", "--run", name, "dish", input=data).returncode == 0 and c("stop", "--run", name).returncode == 0, "feed")
    need(until(c.healthy), "not clean"); time.sleep(8)  # the runs that have ended are closed
    c.kill("m0"); up = c.machines[1:]; time.sleep(15)
    need(etcdctl(c, "del", "/tidelock/cluster").returncode == 0, "etcdctl"); time.sleep(3)
    r = c("recover", "--machines", 4, timeout=30); print("recover:", r.returncode, r.stdout.decode(), r.stderr.decode())
    dead = [m for m in up if c.procs[m].poll() is not None]
    if dead:
        print("agents that have exited:", dead, "with", (c.root / f"{dead[0]}.log").read_text().splitlines()[-1])
        for m in dead + ["m0"]: c.kill(m); c.start(m)
        time.sleep(5); print("and after all five were started again:", [m for m in c.machines if c.procs[m].poll() is not None]); sys.exit(1)
    sys.exit(int(r.returncode != 0 or any(c("read", "--run", name, "--feed", "dish", timeout=20).stdout != data for name in names)))
