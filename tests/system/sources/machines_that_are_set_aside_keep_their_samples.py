#!/usr/bin/python3
"""The agents of both of a feed's receivers stand still until the head has gone elsewhere. No other machine gets the
packets meanwhile. Nothing has died, so no sample is lost."""
# Bug: 2500
import signal

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         steady, until, write_graph)

with Lab() as c:
    cluster_with_ports(c, 7)
    write_graph(c, f"{RECEIVE} --hold 60", standby=True)
    ok(c("submit", c.graph, "--machines", 7))
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := steady(c), "no standby")
    pair = before["machines"][0], before["standby"]
    digitiser.deaf = set(c.machines) - set(pair)
    for name in pair:
        c.procs[name].send_signal(signal.SIGSTOP)
    need(until(lambda: (feed := dish(c)) and feed["open"] and feed["machines"][0] not in pair, 60), "the head stays")
    digitiser.deaf = set()
    end = digitiser.sent + 4 * PER_SECOND
    need(until(lambda: digitiser.sent > end, 60), "the digitiser stands still")
    for name in pair:
        c.procs[name].send_signal(signal.SIGCONT)
    assert until(lambda: dish(c).get("acked", 0) > end, 90), c.status()
    assert flagged_rounds(c, before["acked"]) == []
