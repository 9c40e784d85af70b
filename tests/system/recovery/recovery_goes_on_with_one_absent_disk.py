#!/usr/bin/env python3
"""checker/promises/PROMISES.md, E6: one absent disk does not hold the runs up.

Five machines lose their power and etcd, and one stays off. After `recover` the feed takes nothing until that one is started or forgotten, since the others may have old disks."""
# Bug: 712
# Open: always
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); feed(c, os.urandom(100 * F), 0)
    power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *c.machines[1:]]: c.start(name)
    need(c("recover", "--machines", 4, timeout=90).returncode == 0, "recover")
    r = c("feed", "dish", "--from", 100, input=os.urandom(100 * F), timeout=10); print("feed:", r.returncode, (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0))
