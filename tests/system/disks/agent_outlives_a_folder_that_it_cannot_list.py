#!/usr/bin/env python3
"""A machine that runs short of descriptors is named and waited for, and no agent dies by itself.

One agent has no free descriptor for some seconds, and meanwhile another run is submitted. With `delete`, the first run
is then stopped, audited and deleted; with `coordinator` likewise, and the agent is the one that coordinates.

The agent must live, and catch up once it has descriptors again. With --control it is just as short, but no order is
given."""
# Bug: 1485
# Cases: delete, coordinator
import resource
import sys

from support.lab import Lab, need, until

with Lab() as c:
    c.cluster(3)
    submit = ["submit", c.graph, "--machines", 3, "--synthetic", 1]
    need(c(*submit).returncode == 0, "submit")
    status = until(lambda: c.saved() > 3000 and c.healthy(), 60)
    need(status, "not healthy")
    name = next(each for each in c.machines if (each == status["coordinator"]) == ("coordinator" in sys.argv))
    agent = c.procs[name]
    folder, = (c.root / name / "runs").iterdir()
    limits = resource.prlimit(agent.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    if "--control" not in sys.argv:
        c(*submit, "--name", "new", timeout=20)
    deletes = bool({"delete", "coordinator"} & set(sys.argv))
    for verb in ("stop", "audit", "delete") * deletes:
        c(verb, "--run", "g", timeout=10)
    has_died = until(lambda: agent.poll() is not None, 10)
    print(f"agent {name} exits {agent.poll()}:", (c.root / f"{name}.log").read_text().splitlines()[-1])
    if has_died:
        sys.exit(1)
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, limits)
    is_gone = not deletes or until(lambda: c("delete", "--run", "g") and not folder.exists(), 60)
    is_well = until(c.healthy, 120)
    print(f"what was deleted is gone: {is_gone}; problems: {until(c.status)['problems']}")
    sys.exit(int(not is_gone or not is_well or agent.poll() is not None))
