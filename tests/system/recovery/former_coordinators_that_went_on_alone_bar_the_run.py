#!/usr/bin/env python3
"""checker/promises/PROMISES.md, E17: `forget` of two disks lets no recovered run take input. Saved rounds never change.

Three workers, and two agents that only coordinate. The run is stopped. The workers go off and are forgotten, the two
agents are restarted as workers, and the run is resumed and fed on them. They are then lost with etcd. The workers
return, and the operator recovers, and forgets the two. No disk is restored.

Right: the run takes no input. Seen: other bytes are acknowledged for the same rounds, under a clean status.
With --control the two were workers from the start."""
# Bug: 1677
import os
import shutil
import sys
import time

from support.lab import F, Lab, feed, need, power_off, said, until

BOSSES = ["boss0", "boss1"]
with Lab() as c:
    def forget(names):
        for name in names:
            need(until(lambda: c("forget", name).returncode == 0, 60), "forget")

    c.cluster(3)
    for name in BOSSES:
        c.agent(name, post=[] if "--control" in sys.argv else ["--coordinate-only"])
    need(c("submit", c.graph, "--machines", 5, "--rate", "max").returncode == 0, "submit")
    feed(c, os.urandom(100 * F), 0)
    need(until(lambda: c.saved() >= 100 and c.healthy(), 60), "not healthy")
    need(c("stop").returncode == 0 and until(c.healthy, 60), "stop")
    time.sleep(3)
    power_off(c, c.machines + BOSSES)
    for name in BOSSES:
        c.agent(name)
    forget(c.machines)
    need(c("submit", c.graph, "--rate", "max").returncode == 0, "resume")
    feed(c, os.urandom(100 * F), 100)

    power_off(c)
    shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *c.machines]:
        c.start(name)
    need(c("recover", "--machines", 3, timeout=90).returncode == 0, "recover")
    forget(BOSSES)
    until(lambda: (x := c.status()) and x["end_is_proven"], 10)
    resumed = c("submit", c.graph, "--rate", "max")
    print("submit exits", resumed.returncode, said(resumed))
    again = c("feed", "dish", "--from", 100, input=os.urandom(100 * F), timeout=15)
    print(f"other bytes for round 100: exit {again.returncode},", again.stdout.split()[-2:])
    sys.exit(int(again.returncode == 0))
