#!/usr/bin/env python3
"""O9: a feed has its antenna's samples. The antenna falls silent, and the receiver is started again. Another sender, which gives the same station and was never heard beside it, is logged.

With OPTIONS="--sender 10.0.0.1" it is not."""
# Bug: 839
# Open: always
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(seconds, n, value, sender=1):
    frame = vdif(n, RATE, bytes([value]) * F); udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, sender, 239, 10, 0, 1) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
with Lab() as c:
    c.run()
    for sender, rounds in (1, range(1000)), (2, range(1100, TOTAL)):
        (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(record(n / RATE, n, sender, sender) for n in rounds))
        c("receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2, *os.environ.get("OPTIONS", "").split())
    log = ok(c("read", "--feed", "dish"), "read")[::F]; need(log.count(1) == 1000, "the antenna was not logged")
    print(f"{log.count(2)} rounds are of the other sender"); sys.exit(int(2 in log))
