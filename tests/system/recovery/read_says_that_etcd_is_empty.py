#!/usr/bin/python3
"""A wrong message, which the fix of 821 misses. E11: until `recover`, any command says that etcd is empty or old, rather than give a false answer.

A power cut takes etcd's data, and no agent is up yet. `read` with no --run exits 1 with "this cluster has no observation; submit a graph first".
With CONTROL=1 it has --run, waits for the agents, and names `recover`.

Cause: ClientSession::await_observation made sure only if the cluster `is_established`, which an empty etcd never says."""
# Bug: 887
from support.lab import *

with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3).returncode == 0 and c("feed", "dish", input=os.urandom(1000 * F)).returncode == 0, "the run")
    for m in c.machines: c.kill(m)
    empty_etcd(c); need(until(lambda: etcdctl(c, "get", "x").returncode == 0, 60), "etcd")
    reader = c.start("read", [T, "read", *c.at, "out", *["--run", "g"] * ("CONTROL" in os.environ)])
    until(lambda: reader.poll() is not None, 10)
    for m in c.machines: c.agent(m)
    need(until(lambda: reader.poll() is not None, 60), "it does not end")
    text = (c.root / "read.log").read_text(); print("read: exit", reader.returncode, text); sys.exit(int("has no observation" in text))
