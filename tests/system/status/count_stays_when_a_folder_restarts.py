#!/usr/bin/env python3
"""A folder's cluster shows no fewer rounds after it is started again than the stopped folder did.

Everything is killed just after a batch was acknowledged, which only the log's files then know of. The head stays off,
so the feed stays closed, and no seal counts that batch again."""
# Bug: 1103
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from support.lab import F, GRAPH, Lab, T, need, power_off, until

# Nobody feeds it, so the output cannot tell how far the dish has got.
QUIET = '[[node]]\nname = "quiet"\nstage = "input"\n[[link]]\nfrom = "quiet"\nto = "sum"\n'


def family(pid):
    tasks = Path(f"/proc/{pid}/task").iterdir()
    children = [int(child) for task in tasks for child in (task / "children").read_text().split()]
    return [pid, *(each for child in children for each in family(child))]


def acked(status):
    return status["inputs"][0]["acked"]


with Lab() as c:
    def send(first, end):
        sender.stdin.write(os.urandom((end - first) * F))
        sender.stdin.flush()
        need(any(line.split() == [b"acked", b"%d" % end] for line in sender.stdout), "not acknowledged")

    def settled():
        status = c.healthy()
        machines = status and status["inputs"][0]["machines"]
        return status and machines[0] == "m2" and len(machines) == 3

    c.graph.write_text((GRAPH + QUIET).replace("stage =", 'machine = "m2"\nstage ='))
    run = c.run("--machines", 3)
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    send(0, 10000)
    need(until(settled, 60), "not healthy")
    everything = family(run.pid)
    try:
        os.kill(next(pid for pid in everything if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"), signal.SIGSTOP)
        send(10000, 10010)
    finally:
        for pid in everything:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    power_off(c)
    need(stopped := until(lambda: (x := c.status()) and not any(m["up"] for m in x["machines"]) and x), "no status")
    c.run("--machines", 2, wait=False)
    counts = []
    while len(counts) < 5:
        need(live := until(lambda: (x := c.status()) and x["inputs"] and any(m["up"] for m in x["machines"]) and x, 60),
             "no live status")
        counts.append(acked(live))
    print(f"the stopped folder counts {acked(stopped)}, and its cluster {counts}: {live['problems']}")
    sys.exit(int({acked(stopped), *counts} != {10010}))
