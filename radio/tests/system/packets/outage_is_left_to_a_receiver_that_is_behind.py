#!/usr/bin/python3
"""One of two receivers has had an outage, for which the other has the samples. That one is behind, and logs some flags
of its own, or with `halting` stands still for a second. Neither is a reason to flag the rest."""
# Bug: 1361
# Cases: halting
import socket
import sys
import time

from support.lab import F, FLAG, START, Lab, T, feed_status, need, ok, until, vdif

RATE, OUTAGE, TOTAL = 100, 400, 420
is_halting = "halting" in sys.argv
invalid = range(0) if is_halting else range(200, 270)
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    def send(number, port):
        wire.sendto(vdif(number, RATE, b"\x05" * F, invalid=number in invalid), ("127.0.0.1", port))

    c.run()
    for port in (7148, 7149):
        c.start(str(port), [T, "receive", *c.at, "dish", "--station", 1, "--listen", f"127.0.0.1:{port}", "--hold", 60,
                            "--start", START, "--sample-rate", RATE * F // 2])
        need(until(lambda: "listening" in (c.root / f"{port}.log").read_text()), "receive did not start")
    for number in range(OUTAGE):
        if number == 50:
            need(until(lambda: feed_status(c, "dish")["acked"] == 50), "nothing is logged")
            for later in range(OUTAGE, TOTAL):
                send(later, 7149)
        time.sleep(1 if is_halting and number == 200 else 1 / RATE)
        send(number, 7148)
    need(until(lambda: feed_status(c, "dish")["acked"] == TOTAL), "the feed did not go on")
    feed = ok(c("read", "--feed", "dish"))
    flagged = [n for n in range(TOTAL) if feed[n * F] == FLAG[0]]
    assert flagged == list(invalid), flagged
