#!/usr/bin/python3
"""A head spools while its feed waits, and the run is stopped. The head's machine is drained, and stays on. When the run
is resumed, the spool must be logged. The drain may wait or refuse until then.

With --control there is no drain."""
# Bug: 2222
import sys
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, T, cluster_with_ports, dish, flagged_rounds, need, ok,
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
    away = followers[1:]
    power_off(c, away)
    first = digitiser.sent
    send_for(8)
    last = digitiser.sent - 2 * PER_SECOND
    need(listening() == [head], "another listens too")
    ok(c("stop"))
    for name in away:
        c.start(name)
    need(until(lambda: (now := c.status()) and all(each["up"] for each in now["machines"]), 60), "they stay away")
    if not CONTROL:
        drain = c.start("drain", [T, "drain", *c.at, head])
        until(lambda: drain.poll() is not None, 60)
        print((c.root / "drain.log").read_text())
    ok(c("submit", c.graph))
    need(until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on")
    lost = [number for number in flagged_rounds(c, first) if number < last]
    print(f"{len(lost)} of the rounds from {first} to {last} are lost")
    sys.exit(int(bool(lost)))
