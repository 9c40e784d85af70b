#!/usr/bin/python3
"""A power cut takes etcd, and one machine stays off, so the run takes no input. The operator goes on as a new run, as
`submit` advises. That one's receiver gets the packets.

With --control the old run is stopped first."""
# Bug: 2042
# Open: always
import shutil
import sys
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)

CONTROL = "--control" in sys.argv


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold 2")
    c.graph.write_text(c.graph.read_text().replace("standby =", 'machine = "m0"\nstandby ='))
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    power_off(c)
    need(until(lambda: not Path(f"/proc/{before['source_pid']}/exe").exists()), "a receiver outlives its agent")
    shutil.rmtree(c.root / "etcd")
    for name in "etcd", head, *followers[1:]:
        c.start(name)
    ok(c("recover", "--machines", 4, timeout=90))
    send_for(3)
    if CONTROL:
        c("stop")
    ok(c("submit", "--like", "g", "--name", "g-2"))
    send_for(10)
    first = digitiser.sent
    send_for(3)
    last = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > last, 20), c.status()["problems"]
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
