#!/usr/bin/python3
"""Two packets in a row have frame numbers beyond a second's end. All of the others are sound, and must be logged.

A bit of the number sticks in the third second, of a live stream or of a `capture`. In `late_pulse` a capture's first
second counts on for two frames. With --control no packet has such a number."""
# Bug: 1696
# Cases: capture, late_pulse
import socket
import sys
import time

from radio_support.packets import pcap
from support.lab import F, START, Lab, T, need, ok, until, vdif

RATE, COUNT = 100, 600
is_late = "late_pulse" in sys.argv
FIRST = RATE if is_late else 2 * RATE + 10
BAD = range(FIRST, FIRST + (0 if "--control" in sys.argv else 2))


def packet(number):
    sound = vdif(number, RATE, b"\x05" * F)
    if number not in BAD:
        return sound
    return vdif(number, 2 * RATE, b"\x05" * F) if is_late else sound[:6] + b"\x01" + sound[7:]


with Lab() as c:
    c.run()
    command = [T, "receive", *c.at, "dish", "--station", 1, "--start", START, "--sample-rate", RATE * F // 2,
               "--until", COUNT]
    if is_late or "capture" in sys.argv:
        (c.root / "night.pcap").write_bytes(pcap((7148, packet(number)) for number in range(COUNT)))
        receiver = c.start("receive", [*command, "--pcap", c.root / "night.pcap"])
    else:
        receiver = c.start("receive", [*command, "--listen", "127.0.0.1:7148"])
        need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "the receiver did not start")
        with socket.socket(type=socket.SOCK_DGRAM) as digitiser:
            for number in range(COUNT):
                digitiser.sendto(packet(number), ("127.0.0.1", 7148))
                time.sleep(1 / RATE)
    code = receiver.wait(60)
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {code}; {logged} of {COUNT - len(BAD)} sound packets are logged")
    sys.exit(int(logged != COUNT - len(BAD)))
