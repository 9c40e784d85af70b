#!/usr/bin/env python3
"""docs/runs.md: on resuming, --rounds may differ. A run is done when every output has saved that many rounds, and output that is erased is computed again.

A run is done with 4000 rounds. Its output is erased on every machine while they are off. While it is being computed again, the run is submitted with --rounds 2000. It stays
`running` for ever: status says that the rest is being computed again, and `read` hangs there. With `same` it is given --rounds 4000, and all comes back.

Plan::last_round (cluster/plan.hpp) ends a running run's nodes at options.rounds, while RunSteering::finished waits until nothing is left to compute again."""
# Bug: 708
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 4000; data = os.urandom(N * F)
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1", "seed = 1, work = 3000"))  # So that computing it again takes a few seconds.
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rounds", N, "--rate", "max").returncode == 0, "submit"); feed(c, data, 0)
    need(until(lambda: c.status()["state"] == "done", 120), "not done"); time.sleep(2); before = c("read", "out").stdout
    power_off(c, c.machines)
    for m in c.machines:
        for path in log_files(c.root / m, 1): path.unlink()
    for m in c.machines: c.start(m)
    need(until(lambda: (x := c.status()) and "being computed again" in str(x["problems"])), "it is not computed again")
    r = c("submit", c.graph, "--rounds", N if sys.argv[1:] == ["same"] else N // 2, "--rate", 2000, timeout=60); need(r.returncode == 0, r.stderr)
    ok = until(lambda: (x := c.healthy()) and x["state"] == "done", 60); x = c.status(); print(x["state"], x["problems"])
    r = c("read", "out", timeout=20); print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {N} rounds", said(r))
    sys.exit(int(not ok or r.stdout != before))
