#!/usr/bin/python3
"""Two receivers keep the samples of a feed that waits, and are deaf in turn. The log gets them all."""
# Bug: 1965
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)


def listeners():
    sockets = Path("/proc/net/udp").read_text()
    return [name for name in c.machines if name in c.procs and f"0100007F:{c.ports[name]:04X} " in sockets]


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 60), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, RECEIVE + " --hold 2", standby=True)
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(before := until(lambda: dish(c).get("acked", 0) > PER_SECOND and dish(c), 60), "no samples")
    power_off(c, away := before["machines"][:3])
    need(until(lambda: len(listeners()) == 2, 60), "they do not listen")
    send_for(2)
    first = digitiser.sent
    send_for(6)
    for name in listeners() * 2:
        digitiser.deaf = {name}
        send_for(.55)
        digitiser.deaf = set()
        send_for(2)

    for name in away:
        c.start(name)
    end = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > end, 90), c.status()
    assert flagged_rounds(c, first) == []
