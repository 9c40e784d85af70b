#!/usr/bin/python3
"""The head is down, the feed waits, and the machine that is to listen in its place gets no packets. After 10 s others
are tried, as when the feed is open.

With --control it gets them. With --hears-at-first it gets a few, and so is the head while it has two outages."""
# Bug: 2035
# Bug: 2260
# Cases: --hears-at-first
import sys
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)

CONTROL = "--control" in sys.argv
HEARS_AT_FIRST = "--hears-at-first" in sys.argv


def listening():
    sockets = Path("/proc/net/udp").read_text()
    return [name for name in c.machines if name in c.procs and f"0100007F:{c.ports[name]:04X} " in sockets]


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold {20 if HEARS_AT_FIRST else 2}")
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    away = [head, *followers[2:]]
    power_off(c, away)
    need(chosen := until(listening, 30), "nobody listens")
    if HEARS_AT_FIRST:
        send_for(0.5)
    digitiser.deaf = set() if CONTROL else set(chosen)
    if HEARS_AT_FIRST:
        assert until(lambda: set(listening()) - set(chosen), 30), "no other is tried"
    send_for(1 if HEARS_AT_FIRST else 20)
    first = digitiser.sent
    send_for(3)
    last, digitiser.deaf = digitiser.sent, set()
    for name in away:
        c.start(name)
    assert until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on"
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
