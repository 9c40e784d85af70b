#!/usr/bin/python3
"""C21: one damaged VDIF frame is flagged and counted, and the rest is logged.

The third second of a recording counts on by one frame, as after a late pulse. In `first` a bit of the very first
frame's number is wrong. `receive` logs all the rest of both, and so must `feed --vdif`. In `capture` a bit sticks for
two packets near the end of two seconds in a row. With --control one such frame lies amid a second."""
# Bug: 1927
# Cases: first, capture
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, COUNT = 100, 800
case = "plain" if "--control" in sys.argv else (sys.argv[1:] or ["late"])[0]
BAD = {"plain": [350], "late": [300], "first": [0], "capture": [392, 393, 492, 493]}[case]
STREAM = ["dish", "--start", START, "--sample-rate", RATE * F // 2]


def frame(number):
    if number in BAD and case == "late":
        last = vdif(number - 1, RATE, b"\x05" * F)
        return last[:4] + bytes([RATE]) + last[5:]
    sound = vdif(number, RATE, b"\x05" * F)
    return sound[:6] + b"\x01" + sound[7:] if number in BAD else sound


with Lab() as c:
    c.run()
    if "capture" in sys.argv:
        (c.root / "night.pcap").write_bytes(pcap((7148, frame(number)) for number in range(COUNT)))
        done = c("receive", *STREAM, "--station", 1, "--pcap", c.root / "night.pcap")
    else:
        done = c("feed", *STREAM, "--vdif", input=b"".join(map(frame, range(COUNT))))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}: {said(done)}\n{logged} of {COUNT - len(BAD)} sound frames are logged")
    sys.exit(int(logged < COUNT - len(BAD)))
