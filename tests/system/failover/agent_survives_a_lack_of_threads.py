#!/usr/bin/env python3
"""docs/limits.md: "A machine that runs short of memory, processes or descriptors is waited for".

An agent runs a node with 8.6 MB of state, under `ulimit -u`. Other programs of its user take the processes that are
left. Nothing of the run has to be started.

Right: the agent lives on. Seen: it aborts with std::system_error. With --control the state has 4 MB."""
# Bug: 1406
import os
import random
import subprocess
import sys

from support.lab import GRAPH, Lab, T, need, until

PAGES = 1000 if "--control" in sys.argv else 2100
LIMIT = 100
USER = random.randrange(50000, 60000)
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]

if subprocess.run([*AS_USER, T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", f'seed = 1, pages = {PAGES} }}\nmachine = "m2"'))
    c.cluster(2)
    c.root.chmod(0o755)
    (c.root / "m2").mkdir(0o700)
    for name in "m2", "key":
        os.chown(c.root / name, USER, USER)
    agent = c.agent("m2", pre=["prlimit", f"--nproc={LIMIT}", *AS_USER])
    need(c("submit", c.graph, "--machines", 3, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 4000, 60) and agent.poll() is None, "the run did not start")
    for i in range(LIMIT):
        c.start(f"other{i}", [*AS_USER, "sleep", 100])
    before = until(c.saved)
    until(lambda: agent.poll() is not None or c.saved() > before + 20000, 60)
    print(f"the agent's exit code: {agent.poll()};", (c.root / "m2.log").read_text().splitlines()[-2:])
    sys.exit(int(agent.poll() is not None))
