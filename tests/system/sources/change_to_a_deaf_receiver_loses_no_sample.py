#!/usr/bin/python3
"""The command is changed to one that says nothing, and never gets to listen. The old receiver stays, status says so,
and no sample is lost."""
# Bug: 1363
from support.lab import (RECEIVE, Digitiser, Lab, alive, cluster_with_ports, dish, flagged_rounds, need, ok, steady,
                         until, write_graph)

with Lab() as c:
    cluster_with_ports(c, 4)
    write_graph(c, RECEIVE + " --hold 60", standby=True)
    ok(c("submit", c.graph, "--machines", 4))
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 1500, 60), "nothing is logged")
    need(before := steady(c), "no standby")
    write_graph(c, "exec sleep 600", standby=True)
    c.graph.write_text(c.graph.read_text().replace("source =", "receiver ="))
    ok(c("submit", c.graph))
    assert until(lambda: "keeps its old command" in str((c.status() or {}).get("problems")))
    sent = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > sent + 30 * 500, 60), "the feed did not go on"
    assert alive(before["source_pid"]) and flagged_rounds(c, before["acked"]) == []
