#!/usr/bin/env python3
"""A machine that runs short of descriptors is named and waited for, and no agent dies by itself.

One agent has no free descriptor for some seconds, and meanwhile another run is submitted.

Right: the agent lives. Seen: it exits 1 with "cannot list .../runs/...: Too many open files". With --control it is
just as short, but no order is given."""
# Bug: 1485
# Open: always
import resource
import sys

from support.lab import Lab, need, until

with Lab() as c:
    c.cluster(3)
    submit = ["submit", c.graph, "--machines", 3, "--synthetic", 1]
    need(c(*submit).returncode == 0, "submit")
    status = until(lambda: c.saved() > 3000 and c.healthy(), 60)
    need(status, "not healthy")
    name = next(machine for machine in c.machines if machine != status["coordinator"])
    agent = c.procs[name]
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (3, resource.prlimit(agent.pid, resource.RLIMIT_NOFILE)[1]))
    if "--control" not in sys.argv:
        c(*submit, "--name", "new", timeout=20)
    has_died = until(lambda: agent.poll() is not None, 10)
    print(f"agent {name} exits {agent.poll()}:", (c.root / f"{name}.log").read_text().splitlines()[-1])
    sys.exit(int(bool(has_died)))
