#!/usr/bin/env python3
"""docs/promises.md: "A failure stays where it struck", and input is acknowledged while the graph is stalled.
docs/sources.md: a source runs for as long as its run is under way.

Four feeds have a source each, on four machines. Each agent has four descriptors left, as under one `ulimit -n`.
The first feed's source ends.

Right: the other three go on being logged. Seen: their sources are killed, for moves to machines that cannot start them
either. With --control no source ends."""
# Bug: 1911
# Open: by timing
import os
import random
import subprocess
import sys
import time

from support.lab import Lab, T, need, until

USER = random.randrange(50000, 60000)  # No limit on processes binds root.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
MACHINES = [f"m{i}" for i in range(4)]

if subprocess.run([*AS_USER, T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def others_that_stand():
        before = until(c.status)["inputs"]
        time.sleep(5)
        after = until(c.status)["inputs"]
        return [new["name"] for old, new in zip(before[1:], after[1:]) if old["acked"] == new["acked"]]

    c.cluster(0)
    for path in c.root, c.root / "key":
        os.chown(path, USER, USER)
    graph = 'name = "g"\ndefaults = { frame = 256 }\n'
    for name in MACHINES:
        c.agent(name, pre=AS_USER)
        source = f": {{from}}; while [ ! -e {c.root}/end-{name} ] && head -c 25600 /dev/zero; do sleep .1; done"
        graph += f'[[node]]\nname = "dish-{name}"\nstage = "input"\nsource = "{source}"\n'
    c.graph.write_text(graph)
    need(c("submit", c.graph, "--machines", 4, "--rate", 500).returncode == 0, "submit")
    need(until(lambda: (x := c.healthy()) and all(log["acked"] > 1000 for log in x["inputs"]), 60), "it did not start")
    for name in MACHINES:
        used = set(map(int, os.listdir(f"/proc/{c.procs[name].pid}/fd")))
        limit = sorted(set(range(max(used) + 6)) - used)[4]
        command = [*AS_USER, "prlimit", f"--pid={c.procs[name].pid}", f"--nofile={limit}"]
        need(subprocess.run(command).returncode == 0, "prlimit")
    if "--control" not in sys.argv:
        (c.root / "end-m0").touch()
        need(until(lambda: "could not be started" in str(c.status())), "the source was started again")
    standing = until(others_that_stand, 60)
    print(f"other feeds that stand: {standing}; {until(c.status)['problems']}")
    sys.exit(int(bool(standing)))
