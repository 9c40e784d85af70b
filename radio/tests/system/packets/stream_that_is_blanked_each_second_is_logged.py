#!/usr/bin/python3
"""Invalid frames are flagged, and the valid ones are logged.

A digitiser marks the last 15% of each second invalid, as while a noise diode or a radar is on. All its frames come,
with the right numbers: live, or in a `capture` or a `recording`. With --control the 15% lie amid the second."""
# Bug: 1921
# Cases: capture, recording
import socket
import sys
import time

from radio_support.packets import pcap
from support.lab import F, START, Lab, T, need, ok, said, until, vdif

RATE, COUNT = 100, 600
BLANKED = range(40, 55) if "--control" in sys.argv else range(85, 100)
PACKETS = [vdif(n, RATE, b"\x05" * F, invalid=n % RATE in BLANKED) for n in range(COUNT)]
VALID = COUNT - COUNT // RATE * len(BLANKED)
STREAM = ["dish", "--start", START, "--sample-rate", RATE * F // 2, "--until", COUNT]

with Lab() as c:
    c.run()
    if "recording" in sys.argv:
        print(said(c("feed", *STREAM, "--vdif", input=b"".join(PACKETS))))
    elif "capture" in sys.argv:
        (c.root / "night.pcap").write_bytes(pcap((7148, packet) for packet in PACKETS))
        print(said(c("receive", *STREAM, "--station", 1, "--pcap", c.root / "night.pcap")))
    else:
        receiver = c.start("receive", [T, "receive", *c.at, *STREAM, "--station", 1, "--listen", "127.0.0.1:7148"])
        need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "the receiver did not start")
        with socket.socket(type=socket.SOCK_DGRAM) as digitiser:
            for packet in PACKETS:
                digitiser.sendto(packet, ("127.0.0.1", 7148))
                time.sleep(1 / RATE)
        until(lambda: receiver.poll() is not None, 10)
        print((c.root / "receive.log").read_text()[-300:])
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"{logged} of {VALID} valid frames are logged")
    sys.exit(int(logged != VALID))
