#!/usr/bin/env python3
"""A wrong answer and a loss, which the fix of 987 causes. O9, docs/digitisers.md: "A receiver takes the stream that it is told to", and a missing packet is flagged.

As in 918, a digitiser sends two polarisations to two groups. The second is switched on after 10 s, and the first misses 0.2 s meanwhile. From there to the end the second's samples
are logged, and the first's, which all come, are left out as foreign, with exit 0. With `whole` the first has no gap, and all is right."""
# Bug: 931
# Cases: whole
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(seconds, n, value, station=1, group=1):
    frame = bytearray(vdif(n, RATE, bytes([value]) * F)); frame[12] = station; udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, station, 239, 10, 0, group) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
LOST = range(1000, 1000 if "whole" in sys.argv else 1020)
records = [record(n / RATE, n, 1) * (n not in LOST) + record(n / RATE, n, 2, group=2) * (n >= 1000) for n in range(TOTAL)]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148", "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(1)} rounds are of the first stream, {log.count(2)} of another, and {log.count(FLAG)} flags")
    sys.exit(int(2 in log or log.count(1) != TOTAL - len(LOST)))
