#!/usr/bin/python3
"""A stream has half the feed's rate, which its headers do not state. None of it may be logged, whether it is live or
comes through a pipe. Once a live one has been set right, all that it sends is."""
# Bug: 1550
# Cases: pipe
import socket
import sys
import time

from radio_support.packets import pcap
from support.lab import F, FLAG, START, Lab, T, need, ok, until, vdif

RATE = 40
OPTIONS = ["--station", 1, "--start", START, "--sample-rate", RATE * F // 2]
wrong = [vdif(n, RATE // 2, b"\x05" * F) for n in range(2 * RATE)]
right = [vdif(n, RATE, b"\x06" * F) for n in range(4 * RATE, 6 * RATE)]

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.run()
    if "pipe" in sys.argv:
        done = c("receive", "dish", "--pcap", "-", *OPTIONS, input=pcap((7148, packet) for packet in wrong))
        assert done.returncode == 2 and b"start again after" in done.stderr, done.stderr
        assert ok(c("read", "--feed", "dish")) == b""
        sys.exit()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", *OPTIONS,
                                   "--until", 6 * RATE])
    need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "it does not listen")
    for packet in wrong + right:
        wire.sendto(packet, ("127.0.0.1", 7148))
        time.sleep(.002)
    need(receiver.wait(30) == 0, (c.root / "receive.log").read_text())
    assert ok(c("read", "--feed", "dish")) == FLAG * (4 * RATE * F) + b"\x06" * (2 * RATE * F)
