#!/usr/bin/env python3
"""docs/deploy.md: "Once `drain` has returned it takes no work, whatever fails, until its agent restarts or you give `--undo`." After etcd has been
emptied and recovered it does. Input is then acknowledged on a pair of disks, one of which the operator has been told can be switched off."""
# Bug: 174
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(c("feed", "dish", input=os.urandom(100 * F)).returncode == 0, "feed")
    r = c("drain", "m2"); need(r.returncode == 0, "drain"); print(r.stdout.decode(), end=""); time.sleep(2)
    empty_etcd(c); need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended")
    need(c("recover", "--machines", 3).returncode == 0 and until(c.healthy), "recover"); c.kill("m1")
    data = os.urandom(100 * F); r = c("feed", "dish", "--from", 100, input=data, timeout=10)
    holders = [m for m in c.machines if any(data[:F] in p.read_bytes() for p in (c.root / m).glob("runs/*/logs/*"))]
    print("feed:", r.returncode, r.stdout, "on the disks of", holders); sys.exit(int(r.returncode == 0 and "m2" in holders))
