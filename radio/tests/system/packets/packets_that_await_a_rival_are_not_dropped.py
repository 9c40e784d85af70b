#!/usr/bin/python3
"""A digitiser misses a pulse, and stamps one second twice. The second that follows has no rival, and must be logged
though SIGTERM then ends the receiver. With --control it misses none."""
# Bug: 1697
import socket
import sys
import time

from support.lab import F, START, Lab, T, need, ok, until, vdif

RATE, SOUND = 500, 7
seconds = [(0, 5), (1, 5), *[(1, 6)] * ("--control" not in sys.argv), (2, SOUND)]

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.run()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 1,
                                   "--start", START, "--sample-rate", RATE * F // 2])
    said = (c.root / "receive.log").read_text
    need(until(lambda: "listening" in said()), "it does not listen")
    for second, value in seconds:
        for number in range(second * RATE, (second + 1) * RATE):
            wire.sendto(vdif(number, RATE, bytes([value]) * F), ("127.0.0.1", 7148))
            time.sleep(1 / RATE)
    time.sleep(.5)
    receiver.terminate()
    code = receiver.wait(30)
    need("dropped_by_kernel" not in said().replace(" ", "_"), said())
    logged = ok(c("read", "--feed", "dish")).count(SOUND) // F
    print(f"exit {code}; {logged} of {RATE} packets that had no rival are logged")
    sys.exit(int(logged != RATE))
