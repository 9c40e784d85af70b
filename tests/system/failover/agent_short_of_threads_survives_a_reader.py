#!/usr/bin/env python3
"""docs/limits.md: a machine that runs short of processes is waited for. No agent dies by itself.

The agents of a healthy run can start no more processes or threads, as under `ulimit -u`. Then an output is read.

Right: they stay up. Seen: each that is asked exits with "Resource temporarily unavailable", so one `read` ends several.
With --control they have served a reader before."""
# Bug: 1606
import os
import random
import subprocess
import sys

from support.lab import Lab, T, need, said, until

USER = random.randrange(50000, 60000)  # No limit on processes binds root.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
MACHINES = [f"m{i}" for i in range(3)]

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
    need(c("submit", c.graph, "--machines", 3, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 2000 and c.healthy(), 60), "the run did not start")
    if "--control" in sys.argv:
        need(c("read", "out").returncode == 0, "read")
    for name in MACHINES:
        leave_no_process(name)
    done = c("read", "out", timeout=10)
    ended = {name: (c.root / f"{name}.log").read_text().splitlines()[-1]
             for name in MACHINES if c.procs[name].poll() is not None}
    print(f"read exits {done.returncode} {said(done)}; agents that have ended: {ended}")
    sys.exit(int(bool(ended)))
