#!/usr/bin/python3
"""A run waits after `recover`, and the operator goes on as a new run, as status advises. That one gets the port."""
# Bug: 1966
import shutil
from pathlib import Path

from support.lab import RECEIVE, Digitiser, Lab, dish, need, ok, power_off, until, write_graph

with Lab() as c:
    c.cluster(5)
    c.ports = {"any": 14000}
    write_graph(c, RECEIVE.replace("$PORT", "14000"))
    ok(c("submit", c.graph, "--machines", 5))
    need(before := until(lambda: c.healthy() and dish(c).get("source_pid") and dish(c), 60), "no source")
    power_off(c)
    shutil.rmtree(c.root / "etcd")
    for name in "etcd", *before["machines"][:4]:
        c.start(name)
    ok(c("recover", "--machines", 4, timeout=90))
    need(until(lambda: f":{14000:04X} " in Path("/proc/net/udp").read_text(), 30), "nobody listens")
    ok(c("submit", c.graph, "--name", "g-2"))
    Digitiser(c)
    assert until(lambda: dish(c).get("acked", 0) > 500, 30), until(c.status)["problems"]
