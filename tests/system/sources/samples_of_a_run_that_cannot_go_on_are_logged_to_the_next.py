#!/usr/bin/python3
"""After a power cut and `recover`, the head stays off, so the run takes no more input. The operator goes on as a new
run, which gets all that the old run's receivers heard meanwhile.

With `stopped` the old run is stopped first."""
# Bug: 2303
# Cases: stopped
import shutil
import sys

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, steady, until, write_graph)


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold 2", standby=True)
    ok(c("submit", c.graph, "--machines", 5))
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := steady(c), "no standby")
    power_off(c)
    shutil.rmtree(c.root / "etcd")
    for name in "etcd", *before["machines"][1:]:
        c.start(name)
    send_for(4)
    first = digitiser.sent
    ok(c("recover", "--machines", 4, timeout=90))
    send_for(8)
    last = digitiser.sent - 2 * PER_SECOND
    need(until(lambda: dish(c))["acked"] < first, "the feed has not waited")
    if "stopped" in sys.argv:
        ok(c("stop"))
        send_for(3)
    ok(c("submit", c.graph, "--name", "g-2"))
    c.at += ["--run", "g-2"]
    assert until(lambda: dish(c).get("acked", 0) > last, 90), c.status()
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
