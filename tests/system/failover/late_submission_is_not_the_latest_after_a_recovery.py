#!/usr/bin/env python3
"""Without `--run`, a command means the run that was last submitted, and a late order undoes no later one.

`submit --name dusk` is held up in the network, and interrupted. `submit --name dawn` exits 0, and then the first
arrives. Commands rightly mean dawn, until etcd is lost and recovered. With `deleted`, a third run is submitted and
deleted instead.

Right: dawn gets the frames. Seen: they are acknowledged for dusk. With --control the first order never arrives."""
# Bug: 1646
# Cases: deleted
import os
import sys

from support.lab import F, Lab, empty_etcd, feed, need, run_names, until
from support.lab.held_order import cluster_behind_proxies, give_and_interrupt, release

with Lab() as c:
    cluster_behind_proxies(c)
    submit = ["submit", c.graph, "--machines", 3, "--name"]
    need(c(*submit, "noon").returncode == 0 and until(c.healthy, 60), "the cluster did not start")
    give_and_interrupt(c, *submit, "dusk")
    need(c(*submit, "dawn").returncode == 0, "the second order")
    if "--control" not in sys.argv:
        release.set()
    until(lambda: "dusk" in run_names(c), 5)
    need(until(c.healthy, 60), "not healthy")
    if "deleted" in sys.argv:
        for words in [*submit, "trial"], ["stop", "--run", "trial"], ["delete", "--run", "trial"]:
            need(c(*words).returncode == 0, words)
    else:
        empty_etcd(c)
        need(until(lambda: c("recover", "--machines", 3).returncode == 0, 60), "recover")
    frames = os.urandom(100 * F)
    feed(c, frames, 0)
    inputs = {run: c("read", "--feed", "dish", "--run", run).stdout for run in run_names(c)}
    print("rounds of input:", {run: len(got) // F for run, got in inputs.items()})
    sys.exit(int(inputs["dawn"] != frames))
