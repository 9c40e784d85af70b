#!/usr/bin/env python3
"""O9: a feed has its antenna's samples. Nine packets of another station come first, and a second later the antenna's stream begins. The nine must not be taken for it."""
# Bug: 840
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(seconds, n, value, station=1, group=1):
    frame = bytearray(vdif(n, RATE, bytes([value]) * F)); frame[12] = station; udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, station, 239, 10, 0, group) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
records = [record(n / RATE, n, 2, station=2) for n in range(9)] + [record(n / RATE, n, 1) for n in range(RATE, TOTAL)]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--station 1", "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(1)} rounds are of the antenna, and {log.count(2)} of another")
    sys.exit(int(2 in log or log.count(1) != TOTAL - RATE))
