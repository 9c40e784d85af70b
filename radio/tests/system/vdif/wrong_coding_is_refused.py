#!/usr/bin/python3
"""Noise of 8 bits in two's complement, or of 4 bits about a `symmetric` zero, is given without its option. None of it
may be logged, from a recording or a `capture`. With the option that the refusal names, all of it is."""
# Bug: 2516
# Cases: symmetric, capture, symmetric_capture
import random
import statistics
import struct
import sys

from radio_support.packets import pcap
from support.lab import EPOCH, F, SECONDS, START, Lab, ok, said

RATE, COUNT = 100, 300
case = "".join(sys.argv[1:])
chance = random.Random(1)
bits, option = (4, "--symmetric") if "symmetric" in case else (8, "--twos-complement")


def frame(number):
    if bits == 8:
        payload = bytes(max(-127, min(127, round(chance.gauss(0, 16)))) % 256 for _ in range(F))
    else:
        codes = [max(0, min(15, round(chance.gauss(7.5, 2.7)))) for _ in range(F)]
        payload = bytes(low | high << 4 for low, high in zip(codes[::2], codes[1::2]))
    return struct.pack("<4I16x", SECONDS + number // RATE, EPOCH << 24 | number % RATE, (32 + len(payload)) // 8,
                       1 << 31 | bits - 1 << 26) + payload


FRAMES = [frame(number) for number in range(COUNT)]
with Lab() as c:
    def give(*options):
        stream = ("dish", "--start", START, "--sample-rate", RATE * F // 2, *options)
        if "capture" in case:
            return c("receive", *stream, "--pcap", "-", input=pcap((7148, each) for each in FRAMES))
        return c("feed", *stream, "--vdif", input=b"".join(FRAMES))

    c.run()
    done = give()
    assert done.returncode == 2 and f"give {option}" in said(done), said(done)
    assert ok(c("read", "--feed", "dish")) == b""
    ok(give(option))
    values = memoryview(ok(c("read", "--feed", "dish"))).cast("b")
    assert len(values) == COUNT * F and abs(statistics.fmean(values)) < .5 and 15 < statistics.pstdev(values) < 17.5
