#!/usr/bin/env python3
"""`peak` covers the whole run, a node's `round` counts its finished rounds, and `status` works with `--dir` after the cluster has stopped (INTERFACE.md).

A second run is submitted to the cluster of a `tidelock run`, fed and finished. Once the cluster has stopped, its status has every link's `peak` at 0 and its input node
at round 0, with exit code 0 and no problem. `run` saves a status only for its own run, and linux/cluster/last_status.cpp does not take `peaks` and `furthest` from the plan.
With `own` it is the first run that is asked about, and that holds."""
# Bug: 304
# Cases: own
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, name = 3000, "g" if sys.argv[1:] == ["own"] else "second"
def counts(x): return [link["peak"] for link in x["links"]] + [node["round"] for node in x["nodes"]]
with Lab() as c:
    run = c.run("--machines", 3)
    need(c("submit", c.graph, "--name", "second", "--rounds", N).returncode == 0, "submit")
    for each in ("g", "second"): feed(c, os.urandom(N * F), 0, "--run", each)
    need(until(lambda: (x := status(c, "second")) and x["state"] == "done", 60), "not done"); time.sleep(2)
    need(before := until(lambda: (x := status(c, name)) and min(node["round"] for node in x["nodes"]) >= N and x), "status")
    run.send_signal(signal.SIGINT); run.wait(60)
    need(after := status(c, name), "no status")
    print("peaks and rounds:", counts(before), "and then", counts(after), after["problems"])
    sys.exit(int(any(late < early for early, late in zip(counts(before), counts(after)))))
