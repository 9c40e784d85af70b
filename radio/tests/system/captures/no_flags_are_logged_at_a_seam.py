#!/usr/bin/python3
"""A file that ends within a round leaves that round open, and says so, since the next file may have the rest."""
# Bug: 1209
# Cases: vdif
import sys

from radio_support.packets import pcap
from support.lab import F, FLAG, START, Lab, ok, vdif

RATE, SIZE = 2000, F // 4
OPTIONS = ("--start", START, "--sample-rate", RATE * SIZE // 2)


def samples(count):
    return [bytes([1 + n % 100]) * SIZE for n in range(count)]


with Lab() as c:
    def give(count, *more):
        frames = [vdif(n, RATE, payload) for n, payload in enumerate(samples(count))]
        if "vdif" in sys.argv:
            done = c("feed", "dish", "--vdif", *OPTIONS, *more, input=b"".join(frames))
        else:
            done = c("receive", "dish", "--pcap", "-", *OPTIONS, *more, input=pcap((7148, each) for each in frames))
        print(done.stderr.decode())
        return done.returncode, done.stdout.split()[-1], ok(c("read", "--feed", "dish"))

    c.run()
    code = 2 if "vdif" in sys.argv else 1
    assert give(401) == (code, b"100", b"".join(samples(400)))
    assert give(802) == (code, b"200", b"".join(samples(800)))
    for _ in range(2):
        assert give(802, "--until", 201) == (0, b"201", b"".join(samples(802)) + FLAG * 2 * SIZE)
