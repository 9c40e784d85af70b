#!/usr/bin/env python3
"""`restarts` counts all of a node's processes, and `status` works with `--dir` after the cluster has stopped (INTERFACE.md); "only a power cut in that moment, together
with the loss of etcd, can lower them" (docs/promises.md).

`run` is interrupted and started again. Status shows one restart of each node, and two seconds later `run` is killed. The stopped folder's status has none."""
# Bug: 308
# Cases: interrupt
import sys
sys.dont_write_bytecode = True
from support.lab import *

def restarts(x): return [node["restarts"] for node in x["nodes"]]
with Lab() as c:
    run = c.run("--machines", 3, "--rounds", 10**9); time.sleep(2); run.send_signal(signal.SIGINT); run.wait(60)
    run = c.run("--machines", 3, "--rounds", 10**9); time.sleep(2)
    need(before := until(lambda: (x := c.status()) and min(restarts(x), default=0) > 0 and x), "no restart"); time.sleep(2)
    run.send_signal(signal.SIGINT if sys.argv[1:] == ["interrupt"] else signal.SIGKILL); run.wait(60)
    need(until(lambda: not any(Path(f"/proc/{m['pid']}/cwd").exists() for m in before["machines"])), "agents are left"); time.sleep(1)
    need(after := c.status(), "no status"); print("restarts:", restarts(before), "and then", restarts(after))
    sys.exit(int(any(late < early for early, late in zip(restarts(before), restarts(after)))))
