#!/usr/bin/env python3
"""docs/sources.md: a source is started again when it ends. docs/limits.md: a machine that is short of processes is
given ten seconds, and then its work goes to the others.

Of four machines, the one with a feed's head can start no more processes. The feed's source then ends, once.

Right: within 45 s the feed goes on. Seen: the source is tried on that machine for as long as it is short, and the
run stands. With --control the feed's node is killed too: that is moved, and the head and the source follow it."""
# Bug: 1608
import os
import random
import signal
import subprocess
import sys

from support.lab import GRAPH, Lab, T, need, until

USER = random.randrange(50000, 60000)  # No limit on processes binds root.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
MACHINES = [f"m{i}" for i in range(4)]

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
    source = f"while ! rm {c.root}/end && head -c 25600 /dev/zero; do sleep .1; done"
    c.graph.write_text(GRAPH.replace('"input"', f'"input"\nsource = "{source}"'))
    need(c("submit", c.graph, "--machines", 4, "--rate", 500).returncode == 0, "submit")
    seen = until(lambda: c.saved() > 1000 and c.healthy(), 60)
    need(seen, "the run did not start")
    leave_no_process(seen["inputs"][0]["machines"][0])
    (c.root / "end").touch()
    need(until(lambda: "could not be started" in str(c.status())), "the source was started again")
    if "--control" in sys.argv:
        os.kill(seen["nodes"][0]["pid"], signal.SIGKILL)
    goal = until(c.status)["inputs"][0]["acked"] + 1000
    goes_on = until(lambda: c.saved() > goal, 45)
    print(f"it goes on: {bool(goes_on)}; {until(c.status)['problems']}")
    sys.exit(int(not goes_on))
