#!/usr/bin/env python3
"""A wrong answer, which the fix of 994 misses. O9: a missing packet is flagged.

As in 994, but while they are muted both polarisations give a constant complex sample, whose real and imaginary parts differ. With `ramp` they give the same test pattern.
The feed's own then misses 2 s, in which the other has samples. Those are logged in its place, with exit 0. With `zeros` it is as in 994, and they are flagged."""
# Bug: 912
# Cases: ramp, zeros
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
IDLE = bytes(F) if "zeros" in sys.argv else bytes(n % 64 for n in range(F)) if "ramp" in sys.argv else b"\x00\xff" * (F // 2)
def record(seconds, n, value, station=1, group=1):
    frame = bytearray(vdif(n, RATE, bytes([value]) * F if value else IDLE)); frame[12] = station; udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, station, 239, 10, 0, group) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
LOST = range(50, 250)
records = [record(n / RATE, n, int(n >= 50)) * (n not in LOST) + record(n / RATE, n, 2 * (n >= 50), group=2) for n in range(TOTAL)]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148", "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(1)} rounds are of the first stream, {log.count(2)} of another, and {log.count(FLAG)} flags")
    sys.exit(int(2 in log or log.count(1) != TOTAL - LOST.stop))
