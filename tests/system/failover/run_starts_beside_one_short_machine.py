#!/usr/bin/env python3
"""docs/limits.md: a machine that runs short of processes is waited for, and "then the run's nodes go to the other
machines". docs/promises.md: a run fails for a shortage only if the graph lacks the means "to start at all".

One of three machines can start no more processes, and a graph of two small nodes is submitted.

Right: it runs on the other two. Seen: it fails at once. With --control the shortage begins after the start, and the
node there is killed."""
# Bug: 1407
import os
import random
import signal
import subprocess
import sys

from support.lab import GRAPH, Lab, T, need, said, until

LIMIT = 100
USER = random.randrange(50000, 60000)
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]

if subprocess.run([*AS_USER, T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def use_up_processes():
        for i in range(LIMIT):
            c.start(f"other{i}", [*AS_USER, "sleep", 200])
        until(lambda: all(p.poll() is not None or os.stat(f"/proc/{p.pid}").st_uid == USER
                          for name, p in c.procs.items() if name.startswith("other")))

    c.graph.write_text(GRAPH.replace("seed = 1 }", 'seed = 1 }\nmachine = "m2"'))
    c.cluster(2)
    c.root.chmod(0o755)
    (c.root / "m2").mkdir(0o700)
    for name in "m2", "key":
        os.chown(c.root / name, USER, USER)
    c.agent("m2", pre=["prlimit", f"--nproc={LIMIT}", *AS_USER])
    need(until(lambda: any("m2 joined" in log.read_text() for log in c.root.glob("m*.log"))), "m2 did not join")
    if "--control" not in sys.argv:
        use_up_processes()
    submitted = c("submit", c.graph, "--machines", 3, "--synthetic", 1)
    if "--control" in sys.argv:
        need(until(lambda: c.saved() > 1000), "the run did not start")
        use_up_processes()
        pid = until(c.status)["nodes"][1]["pid"]
        need(pid, "the node has no process")
        os.kill(pid, signal.SIGKILL)
    goal = c.saved() + 10000
    until(lambda: (c.status() or {}).get("state") == "failed" or c.saved() > goal, 60)
    print(f"submit exits {submitted.returncode}: {said(submitted)}; the run is {until(c.status)['state']}")
    sys.exit(int(c.saved() <= goal))
