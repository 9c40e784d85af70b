#!/usr/bin/python3
"""After three seconds a recording, or in `capture` a fast replay, goes on at a lower rate. That must be refused once
two seconds have shown it, and the first three must be logged."""
# Bug: 1961
# Cases: capture, NEW=80
import os
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, NEW = 100, int(os.environ.get("NEW", "50"))
OPTIONS = ("--start", START, "--sample-rate", RATE * F // 2)
frames = [vdif(n, RATE, b"\x05" * F) for n in range(3 * RATE)]
frames += [vdif(n, NEW, b"\x06" * F) for n in range(3 * NEW, 20 * NEW)]

with Lab() as c:
    c.run()
    if "capture" in sys.argv:
        done = c("receive", "dish", "--pcap", "-", *OPTIONS, input=pcap((7148, each) for each in frames))
    else:
        done = c("feed", "dish", "--vdif", *OPTIONS, input=b"".join(frames))
    logged = ok(c("read", "--feed", "dish"))
    assert 6 not in logged, f"{logged.count(6) // F} frames of the new rate are logged"
    assert done.returncode == 2 and f"start again after {NEW * F // 2} samples" in said(done), said(done)
    assert logged.startswith(b"\x05" * F * 3 * RATE)
