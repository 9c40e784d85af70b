#!/usr/bin/env python3
"""docs/promises.md: "A failure stays where it struck".

Four feeds have a source each, on four machines. Then no agent can get another descriptor. The network is sound.

Right: they keep their connections, and their coordinator. Seen: they pass for cut off, and the role goes round.
With --control each has a hundred left."""
# Bug: 1911
# Open: always
import os
import random
import subprocess
import sys

from support.lab import Lab, T, need, until

USER = random.randrange(50000, 60000)  # No limit on processes binds root.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
MACHINES = [f"m{i}" for i in range(4)]

if subprocess.run([*AS_USER, T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def elections():
        return sum((c.root / f"{name}.log").read_text().count("now coordinates the") for name in MACHINES)

    c.cluster(0)
    for path in c.root, c.root / "key":
        os.chown(path, USER, USER)
    graph = 'name = "g"\ndefaults = { frame = 256 }\n'
    for name in MACHINES:
        c.agent(name, pre=AS_USER)
        source = ": {from}; while head -c 25600 /dev/zero; do sleep .1; done"
        graph += f'[[node]]\nname = "dish-{name}"\nstage = "input"\nsource = "{source}"\n'
    c.graph.write_text(graph)
    need(c("submit", c.graph, "--machines", 4, "--rate", 500).returncode == 0, "submit")
    need(until(lambda: (x := c.healthy()) and all(log["acked"] > 1000 for log in x["inputs"]), 60), "it did not start")
    before = elections()
    for name in MACHINES:
        limit = 100 + len(os.listdir(f"/proc/{c.procs[name].pid}/fd")) if "--control" in sys.argv else 8
        command = [*AS_USER, "prlimit", f"--pid={c.procs[name].pid}", f"--nofile={limit}"]
        need(subprocess.run(command).returncode == 0, "prlimit")
    if until(lambda: elections() > before, 30):
        sys.exit("the coordinator was deposed")
