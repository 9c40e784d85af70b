#!/usr/bin/env python3
"""docs/limits.md: a machine that runs short of memory is waited for, and status names it. No agent dies by itself.

A node has 64 MiB of state. For ten seconds the agents get no more address space, as under `ulimit -v` or where the
kernel does not overcommit. The node's machine is lost meanwhile, so that others must fetch its snapshot.

Right: they stay up, and the run goes on afterwards. Seen: they end with std::bad_alloc. With --control they have
16 GiB to spare."""
# Bug: 1609
import resource
import sys
from pathlib import Path

from support.lab import GRAPH, Lab, need, until

with Lab() as c:
    def ended():
        return {name: (c.root / f"{name}.log").read_text().splitlines()[-1]
                for name in c.machines if c.procs[name].poll() is not None}

    c.cluster(7)
    c.graph.write_text(GRAPH.replace("seed = 1", "seed = 1, pages = 16384"))
    need(c("submit", c.graph, "--machines", 7, "--synthetic", 1, "--rate", 100).returncode == 0, "submit")
    seen = until(lambda: (x := c.status()) and x["checkpoint"] and x, 60)
    need(seen, "no checkpoint")
    pids = [c.procs[name].pid for name in c.machines]
    for pid in pids:
        size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
        spare = 16 << 30 if "--control" in sys.argv else 1 << 20
        resource.prlimit(pid, resource.RLIMIT_AS, (size + spare, resource.RLIM_INFINITY))
    lost = seen["nodes"][1]["machine"]
    pids.remove(c.procs[lost].pid)
    c.machines.remove(lost)
    c.kill(lost)
    if until(ended, 10):
        print("agents that have ended:", ended())
        sys.exit(1)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
    goal = until(c.saved) + 200
    sys.exit(int(not until(lambda: c.saved() > goal, 60)))
