#!/usr/bin/env python3
"""docs/limits.md: the nodes of a machine that is short of processes go to the others. docs/promises.md: a run fails for
a shortage only if the graph cannot start at all.

Of nine machines, five can start no process when a graph of one node is submitted. The other four are idle and sound.

Right: it runs. Seen: it fails, after three placements. With --control only two are short."""
# Bug: 1607
import os
import random
import subprocess
import sys

from support.lab import Lab, T, need, said, until

USER = random.randrange(50000, 60000)  # No limit on processes binds root.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
MACHINES = [f"m{i}" for i in range(9)]

if subprocess.run([*AS_USER, T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def leave_no_process(machine):
        command = [*AS_USER, "prlimit", f"--pid={c.procs[machine].pid}", "--nproc=1"]
        need(subprocess.run(command).returncode == 0, "prlimit")

    c.cluster(0)
    for path in c.root, c.root / "key":
        os.chown(path, USER, USER)
    for name in MACHINES:
        c.agent(name, pre=AS_USER)
        need(until((c.root / name / "label").exists), "no agent")
    c.graph.write_text('name = "g"\nnode = [{ name = "n", stage = "noise", params = { seed = 1 } }]\n'
                       'output = [{ name = "out", from = "n", frame = 4 }]\n')
    for name in MACHINES[:2 if "--control" in sys.argv else 5]:
        leave_no_process(name)
    submitted = c("submit", c.graph, "--machines", len(MACHINES), "--rate", 1000)
    until(lambda: (c.status() or {}).get("state") == "failed" or c.saved() > 1000, 90)
    print(f"submit exits {submitted.returncode}: {said(submitted)}; the run is {until(c.status)['state']}")
    sys.exit(int(c.saved() <= 1000))
