#!/usr/bin/python3
"""A feed waits, and the receiver at its head cannot write its spool. The standby can, so nothing is lost.
The head does not go back to the first before the standby has logged anything."""
# Bug: 2304
import re

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, steady, until, write_graph)

with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold 2", standby=True)
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := steady(c, 90), "no standby")
    head, first = before["machines"][0], before["acked"]
    away = [name for name in c.machines if name not in (head, before["standby"])]
    spools = next((c.root / head).glob("runs/*")) / "spools"
    need(not spools.exists(), "it has spooled already")
    spools.touch()
    power_off(c, away)
    last = digitiser.sent + 20 * PER_SECOND
    need(until(lambda: digitiser.sent > last, 60), "the digitiser stands still")
    need("overflowed" in (c.root / f"{head}.log").read_text(), "nothing has overflowed")
    for name in away:
        c.start(name)
    assert until(lambda: dish(c).get("acked", 0) > last + 5 * PER_SECOND, 90), c.status()
    lost = flagged_rounds(c, first)
    assert not lost, f"{len(lost)} rounds are lost, from {lost[0]} to {lost[-1]}"
    logs = "".join((c.root / f"{name}.log").read_text() for name in c.machines)
    epochs = sorted(re.findall(r"^(\S+ \S+) info: feed dish goes on from round (\d+) .* headed by (\w+)", logs, re.M))
    for (_, began, leader), (_, ended, successor) in zip(epochs, epochs[1:]):
        assert (leader, successor, began) != (before["standby"], head, ended) or not first < int(began) < last, epochs
