#!/usr/bin/env python3
"""docs/promises.md: "Counts are also on two disks before they are shown, so they outlast etcd and any one disk"; `status` works with `--dir` after the cluster has stopped.

Steps: `run` is interrupted and started again. Packets are lost twice, and status counts the flagged rounds. `run` is killed at once; no disk is lost.
The stopped folder's status has only the rounds of the first gap. With `later`, `run` is killed 4 s on, and it holds.

Cause: the keepers' files `shown` have the count, but FolderSurvey (linux/cluster/last_status.cpp) reads only `counters`, and the plan, which is up to 2 s behind."""
# Bug: 850
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    write_graph(c, RECEIVE); os.environ["PORT"] = "15000"; c.ports = {"any": 15000}
    run = c.run("--machines", 3); run.send_signal(signal.SIGINT); run.wait(60); run = c.run("--machines", 3)
    need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(until(lambda: dish(c).get("acked", 0) > 1000), "nothing was logged")
    shown = 0
    for gap in range(2):
        digitiser.deaf, first = {"any"}, digitiser.sent; until(lambda: digitiser.sent > first + 200); digitiser.deaf = set()
        need(before := until(lambda: (x := c.status()) and x["inputs"][0]["flagged"] > shown + 150 and x), "nothing was counted")
        shown = before["inputs"][0]["flagged"]
    if "later" in sys.argv: time.sleep(4)
    run.kill(); run.wait(60); digitiser.on = False
    need(until(lambda: not any(Path(f"/proc/{m['pid']}/cwd").exists() for m in before["machines"])), "agents are left"); time.sleep(1)
    need(after := dish(c), "no status"); print(f"flagged while it ran: {shown}; in the stopped folder: {after['flagged']}")
    sys.exit(int(after["flagged"] < shown))
