#!/usr/bin/python3
"""A feed waits, and the receiver at its head cannot write its spool. The standby can, so nothing is lost.
Status names the machine that dropped samples."""
# Bug: 2304
import shutil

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
    (folder,) = (each for each in (c.root / head / "streams").iterdir() if each.is_dir())
    shutil.rmtree(folder)
    folder.touch()
    power_off(c, away)
    last = digitiser.sent + 20 * PER_SECOND
    need(until(lambda: digitiser.sent > last, 60), "the digitiser stands still")
    assert f"of feed dish on {head}" in ok(c("status")).decode().partition("samples dropped, for want of room")[2]
    for name in away:
        c.start(name)
    assert until(lambda: dish(c).get("acked", 0) > last + 5 * PER_SECOND, 90), c.status()
    lost = flagged_rounds(c, first)
    assert not lost, f"{len(lost)} rounds are lost, from {lost[0]} to {lost[-1]}"
