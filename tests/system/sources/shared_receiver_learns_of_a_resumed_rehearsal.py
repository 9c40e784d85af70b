#!/usr/bin/python3
"""A rehearsal's stamps count from its submission. It is stopped, another run with the same command starts the
receiver, and the first is resumed. Its digitiser is now far beyond what the other run expects, and must be believed."""
# Bug: 2702
import socket
import time

from support.lab import F, START, Lab, feed_status, need, ok, until, vdif, write_graph

RATE, MAX_GAP = 100, 3
SAMPLES = b"\x05" * F

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    def receivers():
        return [each["state"] for each in feed_status(c, "dish")["receivers"]]

    write_graph(c, f"exec tidelock receive --listen 127.0.0.1:7148 --station 1 --start {START} --max-gap {MAX_GAP} "
                   f"--sample-rate {RATE * F // 2}", frame=F, rate=RATE)
    c.graph.write_text(c.graph.read_text().replace('stage = "input"', 'stage = "input"\nmachine = "m0"'))
    c.cluster(2)
    began = time.time()
    ok(c("submit", c.graph, "--machines", 2))
    ok(c("stop"))
    time.sleep(8 * MAX_GAP)
    ok(c("submit", c.graph, "--name", "other"))
    need(until(lambda: receivers() == ["silent"]), "the other run's receiver does not listen")
    ok(c("submit", c.graph))
    c.at += ["--run", "g"]
    need(until(lambda: receivers() == ["silent"]), "the first run does not share it")
    first = int(time.time() - began) * RATE
    for number in range(first, first + 3 * RATE):
        wire.sendto(vdif(number, RATE, SAMPLES), ("127.0.0.1", 7148))
        time.sleep(1 / RATE)
    assert until(lambda: feed_status(c, "dish")["acked"] == first + 3 * RATE, 15), (c.root / "m0.log").read_text()
    assert ok(c("read", "--feed", "dish", "--from", first + RATE)) == SAMPLES * 2 * RATE
