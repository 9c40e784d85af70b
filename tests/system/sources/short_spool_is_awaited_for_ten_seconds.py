#!/usr/bin/python3
"""A feed has waited for less than --hold, but its receiver has begun to spool. That machine dies, the feed opens
elsewhere, and it is back six seconds later. Its spool is logged.

With --control it is back at once."""
# Bug: 2038
import sys

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)

CONTROL = "--control" in sys.argv


class Complex(Digitiser):  # As a correlator's are. Real samples get twice the hold.
    def packet(self, number):
        real = super().packet(number)
        return real[:15] + bytes([real[15] | 0x80]) + real[16:]


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, RECEIVE.replace("512000", "256000"))
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Complex(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    away = followers[1:]
    first = digitiser.sent
    power_off(c, away)
    send_for(7)
    need(list((c.root / head).glob("streams/*/*-*-*")), "no spool")
    last = digitiser.sent - 2 * PER_SECOND
    c.kill(head)
    for name in away:
        c.start(name)
    need(until(lambda: (feed := dish(c)) and feed["open"] and feed["machines"][0] != head, 60), "it stays closed")
    send_for(0 if CONTROL else 6)
    c.start(head)
    assert until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on"
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
