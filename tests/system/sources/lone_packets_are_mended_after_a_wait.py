#!/usr/bin/python3
"""The head is down, and two receivers spool while the feed waits. Each misses one packet a second, never the same.
The one that becomes the head fetches those from the other.

With --control they miss none."""
# Bug: 2033
import sys
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, steady, until, write_graph)

CONTROL = "--control" in sys.argv


def listening():
    sockets = Path("/proc/net/udp").read_text()
    return [name for name in c.machines if name in c.procs and f"0100007F:{c.ports[name]:04X} " in sockets]


class Lossy(Digitiser):
    def __contains__(self, name):  # As its own set of the deaf.
        return self.sent % PER_SECOND == 100 * c.machines.index(name)


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold 2", standby=True)
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Lossy(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := steady(c), "the feed does not settle")
    head, *followers = before["machines"]
    away = [head, *[name for name in followers if name != before["standby"]][1:]]
    power_off(c, away)
    need(until(lambda: len(listening()) == 2, 30), "two do not listen")
    send_for(2)
    first = digitiser.sent
    digitiser.deaf = set() if CONTROL else digitiser
    send_for(20)
    last, digitiser.deaf = digitiser.sent, set()
    for name in away:
        c.start(name)
    assert until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on"
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
