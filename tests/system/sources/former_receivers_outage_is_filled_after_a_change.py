#!/usr/bin/python3
"""While a feed waits, its antenna is silent for so long that a second receiver is started beside the one that spools.
The antenna returns, and the command's --hold is changed. One of them listens throughout, but for a restart, so no more
than that may be flagged.

With --control the command is not changed."""
# Bug: 2226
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
    need(chosen := until(listening, 60), "nobody listens")
    send_for(1)
    first = digitiser.sent
    send_for(5)
    silent, digitiser.deaf = digitiser.sent - 2 * PER_SECOND, set(c.machines)
    need(until(lambda: len(listening()) == 2, 60), "no other is tried")
    digitiser.deaf = set()
    send_for(1)
    if not CONTROL:
        write_graph(c, f"{RECEIVE} --hold 3")
        ok(c("submit", c.graph))
        until(lambda: chosen[0] not in listening(), 40)
    send_for(3)
    restarted = digitiser.sent
    send_for(4)
    last = digitiser.sent
    print(f"{chosen} listened first, and {listening()} now")
    for name in away:
        c.start(name)
    need(until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on")
    lost = [number for number in flagged_rounds(c, first) if number < silent or restarted <= number < last]
    print(f"{len(lost)} of the rounds from {first} to {silent} and from {restarted} to {last} are lost: {lost[:1]}")
    sys.exit(int(bool(lost)))
