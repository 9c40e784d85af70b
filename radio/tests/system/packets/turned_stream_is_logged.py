#!/usr/bin/env python3
"""O9: `receive` logs each packet's samples. A capture has one stream, with nothing missing, which after 10 s is turned to another address. The rest is left out, and with --until flagged."""
# Bug: 993
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(n, host):
    payload = vdif(n, RATE, b"\x05" * F); udp = struct.pack(">4H", 5000, 7148, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 10, 0, 0, host) + udp
    return struct.pack("<4I", 1000 + n // RATE, n % RATE * 10000, len(packet), len(packet)) + packet
with Lab() as c:
    records = [record(n, 2 + (n >= 1000)) for n in range(TOTAL)]
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2, "--sender", "10.0.0.1", "--station", 1, "--port", 7148, "--until", TOTAL); log = ok(c("read", "--feed", "dish"), "read")
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip().splitlines()[-1:]}; {len(log) // F} rounds are logged, {log.count(FLAG) // F} of them flags")
    sys.exit(int(log[20 * F:] != b"\x05" * F * (TOTAL - 20)))
