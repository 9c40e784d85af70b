#!/usr/bin/python3
"""More than --hold of samples come while a receiver waits for its standby to fill a gap. None of them is dropped."""
# Bug: 1208
import socket
import time

from support.lab import (RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok, steady, until,
                         write_graph)

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    cluster_with_ports(c, 3)
    write_graph(c, RECEIVE + " --hold 0.7", standby=True)  # That is 700 packets.
    ok(c("submit", c.graph, "--machines", 3))
    digitiser = Digitiser(c)
    need(steady(c), "no standby")
    digitiser.on = False
    digitiser.join()
    need(until(lambda: dish(c).get("acked") == digitiser.sent), "not all is logged")
    time.sleep(1)
    after_the_gap = range(digitiser.sent + 400, digitiser.sent + 1300)
    for number in after_the_gap:
        for port in c.ports.values():
            wire.sendto(digitiser.packet(number), ("127.0.0.1", port))
        time.sleep(.001)
    need(until(lambda: dish(c).get("acked") == after_the_gap.stop), "the feed did not go on")
    assert flagged_rounds(c, after_the_gap.start) == []
