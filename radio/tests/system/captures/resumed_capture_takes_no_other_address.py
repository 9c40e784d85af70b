#!/usr/bin/env python3
"""A wrong answer, which the fixes of 884 and 995 missed. O9, and docs/digitisers.md: "A receiver takes the stream that it is told to".

One host sends two streams, with one station number and different samples, to two groups. The first run logs group 1 up to `--until 1000`. Group 2 begins there, over a path
that is 0.1 s shorter. The same command, with no end, passes a thousand packets of group 1, then logs group 2, and exits 0.
With CONTROL=whole there is one run, which keeps to group 1. With CONTROL=early group 2 begins among the logged rounds."""
# Bug: 998
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, CONTROL = 500, os.environ.get("CONTROL")
def record(n, group, delay):
    payload = vdif(n, RATE, bytes([group]) * (F - 1) + b"\x09")
    udp = struct.pack(">4H", 5000, 7148, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, group) + udp
    at = round(1e6 * (1000 + n / RATE + delay))
    return at, struct.pack("<4I", *divmod(at, 10**6), len(packet), len(packet)) + packet

with Lab() as c:
    records = [record(n, 1, .1) for n in range(2000)] + [record(n, 2, .001) for n in range(900 if CONTROL == "early" else 1000, 2000)]
    (path := c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(each for _, each in sorted(records)))
    command = ["receive", "dish", "--pcap", path, "--start", START, "--sample-rate", RATE * F // 2]; c.run()
    def logged(): return ok(c("read", "--feed", "dish"), "read")[::F]
    if CONTROL != "whole": ok(log_capture(c, "--to 239.10.0.1:7148", *command, "--until", 1000), "receive"); need(logged() == b"\1" * 1000, "the first run")
    done = log_capture(c, "--to 239.10.0.1:7148", *command); log = logged()
    print(f"receive exits {done.returncode}; the feed has {log.count(1)} rounds of group 1 and {log.count(2)} of group 2")
    sys.exit(int(log != b"\1" * 2000))
