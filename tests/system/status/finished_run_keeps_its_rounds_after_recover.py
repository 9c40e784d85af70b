#!/usr/bin/env python3
"""INTERFACE.md: a node's `round` counts finished rounds, and "`status` and `read` still work when the run is done". After etcd has been lost and
recovered, the status of a run that is done says that its nodes have finished 0 rounds, beside 2000 saved and with no problem."""
# Bug: 101
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rounds", 2000, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: (x := c.status()) and x["state"] == "done"), "not done")
    print("when it ends:", {node["name"]: node["round"] for node in c.status()["nodes"]})
    for name in list(c.procs): c.kill(name)
    shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *c.machines]: c.start(name)
    need(c("recover", "--machines", 3).returncode == 0, "recover")
    need(status := until(lambda: (x := c.status()) and not x["problems"] and x), "no clean status")
    print("later:", {node["name"]: node["round"] for node in status["nodes"]}, "saved", status["outputs"][0]["saved"])
    sys.exit(int(status["nodes"][1]["round"] < 2000))
