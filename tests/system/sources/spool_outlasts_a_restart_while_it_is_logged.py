#!/usr/bin/python3
"""The head is down, and another machine spools while the feed waits. The feed opens there, and that agent is restarted
before the log has caught up. The rest of its spool is logged.

With --control the agent is left alone."""
# Bug: 2037
import sys
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)

CONTROL = "--control" in sys.argv


def listening():
    sockets = Path("/proc/net/udp").read_text()
    return [name for name in c.machines if name in c.procs and f"0100007F:{c.ports[name]:04X} " in sockets]


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold 2")
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    away = [head, *followers[2:]]
    power_off(c, away)
    need(chosen := until(listening, 30), "nobody listens")
    send_for(2)
    first = digitiser.sent
    send_for(25)
    files = list((c.root / chosen[0]).glob("streams/*/*-*-*"))
    last = digitiser.sent - 2 * PER_SECOND
    for name in away:
        c.start(name)
    need(until(lambda: sum(not file.exists() for file in files) > 10, 60), "the spool is not logged")
    if not CONTROL:
        c.kill(chosen[0])
        c.start(chosen[0])
    assert until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on"
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
