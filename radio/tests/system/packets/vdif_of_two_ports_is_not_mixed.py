#!/usr/bin/env python3
"""A wrong answer, akin to 728. O9, docs/digitisers.md: "A receiver takes the stream that it is told to", and a missing packet is flagged.

One digitiser sends two polarisations as two VDIF streams, both of thread 0, to two groups on one port, or with `ports` to two ports. A capture has both, and lacks one packet of the first.
`receive --pcap` logs the other polarisation's samples in its place, and exits 0. With `alone` the capture has only the first stream, and the round is flagged."""
# Bug: 918
# Cases: ports, alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL, LOST = 100, 300, 150
def record(n, group, port, value):
    payload = vdif(n, RATE, bytes([value]) * F); udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, group) + udp
    return struct.pack("<4I", 1000 + n // RATE, n % RATE * 10000, len(packet), len(packet)) + packet
with Lab() as c:
    second = (1, 7149) if "ports" in sys.argv else (2, 7148)
    records = [record(n, 1, 7148, 1) * (n != LOST) + record(n, *second, 2) * ("alone" not in sys.argv) for n in range(TOTAL)]
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148" * ("alone" not in sys.argv), "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")
    rounds = {value: [n for n in range(len(log) // F) if log[n * F] == value] for value in (1, 2)}
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {len(rounds[1])} rounds are of the first stream, and {rounds[2][:9]} of the second")
    sys.exit(int(bool(rounds[2]) or len(rounds[1]) != TOTAL - 1))
