#!/usr/bin/python3
"""The head is down, the feed waits, and two receivers keep its samples. Their command is changed. They must restart in
turn, so that no sample is lost. The new command takes two seconds to start.

With --control the command is not changed."""
# Bug: 2224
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
    write_graph(c, f"{RECEIVE} --hold 2", standby=True)
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    away = [head, *followers[2:]]
    power_off(c, away)
    need(until(lambda: len(listening()) == 2, 60), "they do not listen")
    send_for(3)
    first = digitiser.sent
    if not CONTROL:
        write_graph(c, f"sleep 2; touch {c.root}/changed$PORT; {RECEIVE} --hold 3", standby=True)
        ok(c("submit", c.graph))
        until(lambda: len(list(c.root.glob("changed*"))) == 2, 50)
    send_for(3)
    last = digitiser.sent
    for name in away:
        c.start(name)
    need(until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on")
    lost = [number for number in flagged_rounds(c, first) if number < last]
    print(f"{len(lost)} of the rounds from {first} to {last} are lost")
    sys.exit(int(bool(lost)))
