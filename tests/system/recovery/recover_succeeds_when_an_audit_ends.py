#!/usr/bin/env python3
"""`recover` rebuilds every run and exits 0; exit code 2 is for a mistake in what was asked (INTERFACE.md).

etcd is lost in a power cut after which one of three machines stays off, so `recover` takes some seconds to report on each run. Meanwhile a run is deleted, as an audit that was under way
deletes its own when it ends. `recover` has done its work, but exits 2 with "run ... has been deleted", and does not tell which of the other runs cannot go on.  With `kept` nothing is deleted."""
# Bug: 309
import sys
sys.dont_write_bytecode = True
from support.lab import *

names = ["a", "b", "c"]
with Lab() as c:
    c.cluster(3)
    for name in names:
        need(c("submit", c.graph, "--machines", 3, "--name", name).returncode == 0, "submit"); feed(c, os.urandom(100 * F), 0, "--run", name)
    time.sleep(1); power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ("etcd", "m0", "m1"): c.start(name)
    recover = c.start("recover", [T, "recover", *c.at, "--machines", 2])
    need(until(lambda: (x := status(c, "b")) and not x["needs_recovery"], 60), "not recovered"); time.sleep(1)
    if sys.argv[1:] != ["kept"]:
        c("stop", "--run", "b", timeout=2); r = c("delete", "--run", "b"); need(r.returncode == 0, r.stderr)
    print("recover:", recover.wait(90), (c.root / "recover.log").read_text()[:600])
    sys.exit(int(recover.returncode != 0))
