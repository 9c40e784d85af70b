#!/usr/bin/env python3
"""A round is saved, or acknowledged, only once two machines have synced it, in the status of a stopped folder too.

Everything is killed while the last rounds of an output, or with `feed` of a feed, have reached only the head. No folder
is lost, so status must count what the other two have, and name the rest."""
# Bug: 1101
# Cases: feed
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from support.lab import F, GRAPH, Lab, T, log_files, need, power_off, until

IS_FEED = "feed" in sys.argv


def tasks(pid):
    return list(Path(f"/proc/{pid}/task").iterdir())


def family(pid):
    children = [int(child) for task in tasks(pid) for child in (task / "children").read_text().split()]
    return [pid, *(each for child in children for each in family(child))]


def freeze(pid):
    os.kill(pid, signal.SIGSTOP)
    need(until(lambda: all((task / "stat").read_text().rsplit(") ", 1)[1][0] == "T" for task in tasks(pid))), "stop")


def count(status):
    return status["inputs"][0]["acked"] if IS_FEED else status["outputs"][0]["saved"]


with Lab() as c:
    def rounds_on(*machines):
        lasts = [log_files(c.dir / machine)[-1] for machine in machines]
        return max(int(last.stem.split("-")[2]) + last.stat().st_size // (F + 8) for last in lasts)

    def send():
        if IS_FEED:
            sender.stdin.write(os.urandom(100 * F))
            sender.stdin.flush()

    def settled():
        status = c.healthy()
        machines = status and status["inputs" if IS_FEED else "outputs"][0]["machines"]
        return status and count(status) >= 100 and machines[0] == "m0" and len(machines) == 3 and status

    graph = GRAPH if IS_FEED else GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }')
    c.graph.write_text(graph.replace("stage =", 'machine = "m0"\nstage ='))
    run = c.run("--machines", 3)
    sender = IS_FEED and c.start("feed", [T, "feed", *c.at, "dish"], stdin=subprocess.PIPE)
    send()
    need(live := until(settled, 60), "not healthy")
    everything = family(run.pid)
    try:
        # With etcd paused, the plan stays as it is.
        freeze(next(each for each in everything if Path(f"/proc/{each}/comm").read_text() == "etcd\n"))
        for machine in live["machines"]:
            if machine["name"] != "m0":
                freeze(machine["pid"])
        send()
        need(until(lambda: rounds_on("m0") > rounds_on("m1", "m2")), "the head is not ahead")
    finally:
        for each in everything:
            with contextlib.suppress(ProcessLookupError):
                os.kill(each, signal.SIGKILL)
    power_off(c)
    need(stopped := until(lambda: (x := c.status()) and not any(m["up"] for m in x["machines"]) and x), "no status")
    on_two, problems = rounds_on("m1", "m2"), stopped["problems"]
    print(f"the head has {rounds_on('m0')} rounds, and another {on_two}; status counts {count(stopped)}: {problems}")
    sys.exit(int(count(stopped) != on_two or "only one copy of round" not in str(problems)))
