#!/usr/bin/env python3
"""A wrong answer and a loss, which the fix of 931 brings back from 918. O9, docs/digitisers.md: "A receiver takes the stream that it is told to".

A stream is turned to another address after 5 s, as in 987. Its sender's second polarisation is switched on 15 s later, to a third address, and its packets come first. From there on
the second's samples are logged, and the first's, which all come, are left out as stale, with exit 0. With `unturned` the address stays, and with `alone` there is no second: all is right."""
# Bug: 991
# Cases: unturned, alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(seconds, n, value, station=1, group=1):
    frame = bytearray(vdif(n, RATE, bytes([value]) * (F - 1) + b"\x07")); frame[12] = station; udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, station, 239, 10, 0, group) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
TURNED, OTHER = "unturned" not in sys.argv, "alone" not in sys.argv
records = [record(n / RATE, n, 2, group=3) * (OTHER and n >= 2000) + record(n / RATE, n, 1) * (not TURNED or n < 500) + record(n / RATE, n, 1, group=2) * (TURNED and n >= 490)
           for n in range(TOTAL)]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148" + ",239.10.0.2:7148" * TURNED, "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(1)} rounds are of the first stream, {log.count(2)} of another, and {log.count(FLAG)} flags")
    sys.exit(int(2 in log or log.count(1) != TOTAL))
