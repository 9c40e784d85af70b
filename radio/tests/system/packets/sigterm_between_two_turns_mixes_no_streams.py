#!/usr/bin/python3
"""One host sends two streams with the same stamps, in turns. SIGTERM comes after one has had its turn, and before the
other has. The feed must not have samples of both, and the receiver must end though they keep coming."""
# Bug: 1697
import socket
import sys
import time

from support.lab import F, START, Lab, T, need, ok, until, vdif

RATE, TURN = 500, 600

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    def send(turn, value):
        for number in range(turn * TURN, (turn + 1) * TURN):
            wire.sendto(vdif(number, RATE, bytes([value]) * F), ("127.0.0.1", 7148))
            time.sleep(.5 / RATE)

    c.run()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 1,
                                   "--start", START, "--sample-rate", RATE * F // 2])
    need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "it does not listen")
    send(0, 5), send(0, 6), send(1, 6)
    receiver.terminate()
    send(1, 5)
    for turn in range(2, 20):
        if receiver.poll() is None:
            send(turn, 5), send(turn, 6)
    code, logged = receiver.poll(), ok(c("read", "--feed", "dish"))
    print(f"exit {code}; {logged.count(5) // F} packets of one and {logged.count(6) // F} of the other are logged")
    sys.exit(int(code != 0 or 6 in logged))
