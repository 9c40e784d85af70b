#!/usr/bin/python3
"""A new run whose receiver names no sender is refused. One that the cluster has already, as an earlier release would
have stored it, goes on hearing, and is resumed once it names one."""
# Bug: 839
import os

from support.lab import RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, ok, said, until, write_graph

with Lab() as c:
    cluster_with_ports(c, 3)
    write_graph(c, RECEIVE.replace("127.0.0.1", "0.0.0.0"))
    refused = c("submit", c.graph, "--machines", 3)
    assert refused.returncode == 2 and "add --sender HOST" in said(refused), said(refused)

    os.environ["TIDELOCK_SENDER"] = "10.9.9.9"  # Only this command has it, so the plan and the machines name nobody.
    ok(c("submit", c.graph, "--machines", 3))
    del os.environ["TIDELOCK_SENDER"]
    digitiser = Digitiser(c)
    assert until(lambda: dish(c).get("acked", 0) > 1500, 60), c.status()["problems"]
    ok(c("submit", c.graph, "--machines", 3))
    ok(c("stop"))
    refused = c("submit", c.graph, "--machines", 3)
    assert refused.returncode == 2 and "add --sender HOST" in said(refused), said(refused)
    assert c("submit", c.graph, "--name", "next").returncode == 2
    write_graph(c, RECEIVE.replace("127.0.0.1", "0.0.0.0") + " --sender 127.0.0.1")
    ok(c("submit", c.graph, "--machines", 3))
    sent = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > sent + 3000, 60), c.status()["problems"]
    assert not flagged_rounds(c, sent + 2500)
