#!/usr/bin/python3
"""The last frame of a recording, or of a `capture`, lies 25 after the one before. Either those were lost, or its stamp
is damaged. Neither it nor flags are logged until --until ends the stream just there."""
# Bug: 610
# Cases: capture
import sys

from radio_support.packets import pcap
from support.lab import F, FLAG, START, Lab, ok, said, vdif

RATE, LAST = 50, 75
FRAMES = [vdif(number, RATE, b"\x05" * F) for number in (*range(RATE), LAST)]

with Lab() as c:
    def give(*until):
        stream = ("dish", "--start", START, "--sample-rate", RATE * F // 2, *until)
        if "capture" in sys.argv:
            return c("receive", *stream, "--pcap", "-", input=pcap((7148, frame) for frame in FRAMES))
        return c("feed", *stream, "--vdif", input=b"".join(FRAMES))

    c.run()
    for until in ((), ("--until", 2 * RATE)):
        done = give(*until)
        assert done.returncode != 0 and f"--until {LAST + 1}" in said(done), said(done)
        assert ok(c("read", "--feed", "dish")) == b"\x05" * F * RATE
    ok(give("--until", LAST + 1))
    assert ok(c("read", "--feed", "dish")) == b"\x05" * F * RATE + FLAG * F * (LAST - RATE) + b"\x05" * F
