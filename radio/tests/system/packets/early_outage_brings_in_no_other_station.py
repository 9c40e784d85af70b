#!/usr/bin/env python3
"""A wrong answer and a loss, which the fix of 986 causes. O9, docs/digitisers.md: "A receiver takes the stream that it is told to".

The true stream is logged from round 0 for 0.4 s, and has an outage of 1.6 s. Another station is heard for 0.9 s of that. Its samples are logged in the same feed, and the true stream's
other 28 s are left out, with exit 0. With `longer` the true stream had lasted 0.6 s, and with `alone` there is no other station: all is right."""
# Bug: 930
# Cases: longer, alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(seconds, n, value, station=1, group=1):
    frame = bytearray(vdif(n, RATE, bytes([value]) * F)); frame[12] = station; udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, station, 239, 10, 0, group) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
FIRST = 60 if "longer" in sys.argv else 40
records = [record(n / RATE, n, 1) * (not FIRST <= n < 200) + record(n / RATE, n, 2, station=2) * (100 <= n < 190 and "alone" not in sys.argv) for n in range(TOTAL)]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--station 1" * ("alone" not in sys.argv), "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(1)} rounds are of the first stream, {log.count(2)} of another, and {log.count(FLAG)} flags")
    sys.exit(int(2 in log or log.count(1) != FIRST + TOTAL - 200))
