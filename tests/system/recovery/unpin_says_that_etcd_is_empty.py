#!/usr/bin/env python3
"""docs/runs.md: when etcd is lost "you see `etcd is empty, or older than the disks`, from any command". `unpin` instead says that the run has no such pin,
with exit code 2. After `recover` the pin is there, so a script that took it for gone keeps the span, and cannot delete the run."""
# Bug: 105
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0 and c("pin", "--from", 10, "--to", 500, "--name", "burst").returncode == 0, "pin")
    c.kill("etcd"); shutil.rmtree(c.root / "etcd"); c.start("etcd")
    need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended")
    r = c("unpin", "burst", "--run", "g", timeout=20); print("unpin exits", r.returncode, r.stderr.decode().strip())
    need(c("recover", "--machines", 3).returncode == 0, "recover"); print("pins after recover:", pins := c.status()["pins"])
    sys.exit(int(r.returncode in (0, 2) and bool(pins)))
