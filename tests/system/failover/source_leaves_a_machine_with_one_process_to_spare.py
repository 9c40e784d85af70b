#!/usr/bin/env python3
"""docs/sources.md: a source is started again when it ends. docs/limits.md: a machine that is short of processes is
given ten seconds, and then its work goes to the others.

Of four machines, the one with a feed's head has room for just one more process when the feed's source has ended.

Right: within 45 s the feed goes on. Seen: the source's keeper starts, and cannot start the command. That is tried on
the same machine for as long as it is short, and the run stands. With --control it has room for no process at all."""
# Bug: 1905
import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path

from support.lab import GRAPH, Lab, T, need, need_undisturbed, until

USER = random.randrange(50000, 60000)  # No limit on processes binds root.
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]


def tasks_of_the_user():
    count = 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"Uid:\t{USER}\t" in (process / "status").read_text():
                count += len(os.listdir(process / "task"))
    return count


if subprocess.run([*AS_USER, T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def limit_processes(most):
        limits = Path(f"/proc/{c.procs['m3'].pid}/limits").read_text()
        if limits.split("Max processes")[1].split()[0] == str(most):
            return  # The command takes one of that user's processes itself.
        command = [*AS_USER, "prlimit", f"--pid={c.procs['m3'].pid}", f"--nproc={most}:"]
        need(subprocess.run(command).returncode == 0, "prlimit")

    c.cluster(3)
    c.root.chmod(0o755)
    own = c.root / "m3"
    own.mkdir(0o700)
    for path in own, c.root / "key":
        os.chown(path, USER, USER)
    c.agent("m3", pre=AS_USER)
    source = f": {{from}}; while ! rm {own}/end && head -c 25600 /dev/zero; do sleep .1; done 2>/dev/null"
    c.graph.write_text(GRAPH.replace('"input"', f'"input"\nmachine = "m3"\nsource = "{source}"'))
    submitted = c("submit", c.graph, "--machines", 4, "--rate", 500)
    need(submitted.returncode == 0, submitted.stderr)
    need(until(lambda: c.saved() > 1000 and (x := c.healthy()) and x["inputs"][0]["machines"][0] == "m3", 60), "start")
    keeper = until(c.status)["inputs"][0]["source_pid"]
    limit_processes(1)
    (own / "end").touch()
    need(until(lambda: not os.path.exists(f"/proc/{keeper}")), "the source did not end")
    goal = until(c.status)["inputs"][0]["acked"] + 1000
    counts = []

    def has_gone_on():
        counts.append(tasks_of_the_user())  # An agent's threads come and go.
        limit_processes(1 if "--control" in sys.argv else min(counts[-10:]) + 1)
        return (x := c.status()) and x["inputs"][0]["acked"] > goal and x["inputs"][0]["machines"][0] != "m3"

    goes_on = until(has_gone_on, 45)
    was_down = any("m3 went down" in log.read_text() for log in c.root.glob("m*.log"))
    need_undisturbed(c, not (goes_on and was_down), "m3 was taken for dead")
    print(f"it goes on: {bool(goes_on)}; {until(c.status)['problems']}")
    sys.exit(int(not goes_on))
