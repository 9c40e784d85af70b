#!/usr/bin/env python3
"""A loss, which the fix of 918 causes. O9: `receive` logs each packet's samples; docs/digitisers.md: a packet is foreign if it "is of another thread, polarisation, station or host", and "--sender or --station chooses".

A capture has one digitiser's one stream, with nothing missing, and --sender, --station and --port are all given. After 10 s the stream is turned to another address, and goes to both for a moment. The rest is logged as flags, with exit 0.
With `both` every packet goes to two addresses, as for a receiver and its standby, and the capture begins 0.2 s late: nothing is logged, and no option can choose. With `alone` there is one address."""
# Bug: 987
# Cases: both, alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL, SAMPLES = 100, 3000, b"\x05" * (F - 1) + b"\x07"
def record(n, host):
    payload = vdif(n, RATE, SAMPLES); udp = struct.pack(">4H", 5000, 7148, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 10, 0, 0, host) + udp
    return struct.pack("<4I", 1000 + n // RATE, n % RATE * 10000, len(packet), len(packet)) + packet
with Lab() as c:
    records = [record(n, 2) + record(n, 3) for n in range(20, TOTAL)] if "both" in sys.argv else [record(n, 2) * (n < 1000 or "alone" in sys.argv) + record(n, 3) * (n >= 990 and "alone" not in sys.argv) for n in range(TOTAL)]
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2, "--sender", "10.0.0.1", "--station", 1, "--port", 7148, "--until", TOTAL); log = ok(c("read", "--feed", "dish"), "read")
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip().splitlines()[-1:]}; {len(log) // F} rounds are logged, {log.count(FLAG) // F} of them flags")
    sys.exit(int(log[20 * F:] != SAMPLES * (TOTAL - 20)))
