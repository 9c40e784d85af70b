#!/usr/bin/python3
"""While a feed waits, its command is changed to one with a wrong --sample-rate, and mended three seconds later. What
had been spooled before is logged.

With --control the change is to another option."""
# Bug: 2036
import sys

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)

CONTROL = "--control" in sys.argv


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
    first = digitiser.sent
    power_off(c, away)
    send_for(10)
    last = digitiser.sent - 2 * PER_SECOND
    for command in f"{RECEIVE} --patience 0.1" if CONTROL else RECEIVE[:-1], RECEIVE:
        old = until(lambda: dish(c).get("source_pid"))
        write_graph(c, f"{command} --hold 2")
        ok(c("submit", c.graph))
        need(until(lambda: dish(c).get("source_pid") not in (None, 0, old), 60), "the command does not change")
        send_for(3)
    for name in away:
        c.start(name)
    assert until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on"
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
