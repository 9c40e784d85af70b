#!/usr/bin/python3
"""A digitiser misses a pulse, and stamps one second twice. Once its stamps have caught up, its packets have no rival
and must be logged. With --control it misses none."""
# Bug: 1477
import socket
import sys
import time

from support.lab import F, FLAG, START, Lab, T, need, ok, until, vdif

RATE = 500
STEP, END = 2 * RATE, 5 * RATE
again = STEP if "--control" in sys.argv else STEP - RATE
packets = [vdif(n, RATE, b"\x05" * F) for n in range(STEP)] + [vdif(n, RATE, b"\x06" * F) for n in range(again, END)]

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.run()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 1,
                                   "--start", START, "--sample-rate", RATE * F // 2, "--until", END])
    said = (c.root / "receive.log").read_text
    need(until(lambda: "listening" in said()), "it does not listen")
    for packet in packets:
        wire.sendto(packet, ("127.0.0.1", 7148))
        time.sleep(1 / RATE)
    need(receiver.wait(30) == 0 and "dropped_by_kernel" not in said().replace(" ", "_"), said())
    lost = ok(c("read", "--feed", "dish"))[STEP * F:].count(FLAG) // F
    print(f"{lost} packets that had no rival are flags\n{said().splitlines()[-1]}")
    sys.exit(int(lost > 0))
