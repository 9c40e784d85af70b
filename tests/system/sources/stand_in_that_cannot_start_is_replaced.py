#!/usr/bin/python3
"""The head is down, the feed waits, and the receiver that is to listen in its place fails at each start, as on a host
whose interface is gone. Another machine must be tried, as for one that is deaf.

With --control it can start."""
# Bug: 2223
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
    write_graph(c, f"test -e {c.root}/broken$PORT && exit 2; {RECEIVE} --hold 2")
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    away, left = [head, *followers[2:]], followers[:2]
    for name in [] if CONTROL else left:
        (c.root / f"broken{c.ports[name]}").touch()
    power_off(c, away)
    if not CONTROL:
        tried = until(lambda: [name for name in left if "with code 2" in (c.root / f"{name}.log").read_text()], 60)
        need(tried, "no machine is tried")
        left.remove(tried[0])
        (c.root / f"broken{c.ports[left[0]]}").unlink()
    print("these listen:", until(listening, 25))
    send_for(1)
    first = digitiser.sent
    send_for(3)
    last = digitiser.sent
    for mark in c.root.glob("broken*"):
        mark.unlink()
    for name in away:
        c.start(name)
    need(until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on")
    lost = [number for number in flagged_rounds(c, first) if number < last]
    print(f"{len(lost)} of the rounds from {first} to {last} are lost")
    sys.exit(int(bool(lost)))
