#!/usr/bin/env python3
"""`restarts` counts all of a node's processes, and `status` works with `--dir` after the cluster has stopped (R7, T3); "only a power cut in that
moment, together with the loss of etcd, can lower them" (docs/promises.md).

Steps: `run` is interrupted and started again. Status shows a restart of each node. `run` is killed, and one machine's folder is lost.
The stopped folder's status has no restart for that machine's nodes. With the argument `whole`, no folder is lost, and it holds.
With `at-once`, `run` is killed as soon as status has shown the restarts. Peaks are held to the same rule."""
# Bug: 312
# Cases: at-once
import sys
sys.dont_write_bytecode = True
from support.lab import *

def restarts(x): return [node["restarts"] for node in x["nodes"]]
def counts(x): return restarts(x) + [link["peak"] for link in x["links"]]
with Lab() as c:
    run = c.run("--machines", 5, "--rounds", 10**9); time.sleep(2); run.send_signal(signal.SIGINT); run.wait(60)
    run = c.run("--machines", 5, "--rounds", 10**9)
    need(before := until(lambda: (x := c.healthy()) and min(restarts(x), default=0) > 0 and x, 60), "no restart")
    if "at-once" not in sys.argv: time.sleep(2)
    run.kill(); run.wait(60)
    need(until(lambda: not any(Path(f"/proc/{m['pid']}/cwd").exists() for m in before["machines"])), "agents are left"); time.sleep(1)
    if sys.argv[1:] != ["whole"]: shutil.rmtree(c.dir / before["nodes"][-1]["machine"])
    need(after := c.status(), "no status"); print("restarts and peaks:", counts(before), "and then", counts(after))
    sys.exit(int(any(late < early for early, late in zip(counts(before), counts(after)))))
