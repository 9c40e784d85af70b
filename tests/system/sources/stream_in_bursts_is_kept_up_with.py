#!/usr/bin/python3
"""A feed has a standby, and its antenna's link flaps: both get packets for 0.1 s in each 0.9 s. The log keeps up.

With --control there is no standby."""
# Bug: 2039
import sys

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, need, ok, steady, until,
                         write_graph)

CONTROL = "--control" in sys.argv


class Complex(Digitiser):  # As a correlator's are.
    def packet(self, number):
        real = super().packet(number)
        return real[:15] + bytes([real[15] | 0x80]) + real[16:]


class Flapping:  # The set of the deaf.
    def __contains__(self, name):
        return digitiser.sent % 450 >= 50


with Lab() as c:
    cluster_with_ports(c, 3)
    write_graph(c, RECEIVE.replace("512000", "256000"), standby=not CONTROL)
    ok(c("submit", c.graph, "--machines", 3))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Complex(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(CONTROL or steady(c), "no standby")
    digitiser.deaf = Flapping()
    behind = []
    for _ in range(4):
        end = digitiser.sent + 10 * PER_SECOND
        need(until(lambda: digitiser.sent >= end, 60), "the digitiser stands still")
        behind.append((digitiser.sent - until(lambda: dish(c))["acked"]) / PER_SECOND)
    print("seconds behind:", behind)
    assert behind[-1] < 5, f"the log falls ever further behind: {behind} s"
