#!/usr/bin/python3
"""A receiver gets SIGTERM, and goes on hearing, since packets wait behind a gap. Nobody may count on it any more."""
# Bug: 2981
import os
import signal
import socket

from support.lab import F, START, Lab, alive, dish, need, ok, until, vdif, write_graph

RATE = 100

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    def send(numbers):
        for number in numbers:
            wire.sendto(vdif(number, RATE, b"\x05" * F), ("127.0.0.1", 7148))

    def hearers():
        return [each["pid"] for each in dish(c).get("receivers", []) if each["state"] == "hearing"]

    write_graph(c, f"exec tidelock receive --listen 127.0.0.1:7148 --station 1 --start {START} --patience 60 "
                   f"--sample-rate {RATE * F // 2} --trust-rate", frame=F, rate=RATE)
    c.cluster(2)
    ok(c("submit", c.graph, "--machines", 2))
    need(until(lambda: any(each["state"] == "silent" for each in dish(c).get("receivers", [])), 60), "no receiver")
    send([*range(100), *range(101, 150)])
    need(pid := until(lambda: max(hearers(), default=0)), "it does not hear")
    os.kill(pid, signal.SIGTERM)
    assert until(lambda: hearers() == [0] and alive(pid)), "it was named as a hearer until it had gone"
    assert until(lambda: not alive(pid) and dish(c).get("source_pid") not in (None, 0, pid)), "it has no successor"
