#!/usr/bin/env python3
"""A loss. O9, and docs/digitisers.md: "One frame in each packet, with or without VTP's serial number before it."

A digitiser sends sound VDIF behind VTP's serial numbers, with nothing lost. Every packet of one second is called malformed, and flagged for good: the second
whose count from the epoch (modulo 2^24) is an eighth of the packet's length. For frames of 8,032 bytes that is 00:16:45 on each 1 January and 1 July; with a fixed epoch, every 194 days.
With CONTROL=1 the same frames come without serial numbers, and all are logged.

Cause: frame_in (radio/packets/vdif_packets.cpp) first tried the packet as a bare frame, whose length is then read from the true header's seconds, and tried no other
place if that happens to fit."""
# Bug: 780
import sys
sys.dont_write_bytecode = True
from support.lab import *

def capture(path, packets):
    """Of (seconds, port, payload), all from one host."""
    def record(seconds, port, payload):
        udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(record(*each) for each in packets)); return path

RATE, BYTES = 50, 8000
FIRST = (8 + 32 + BYTES) // 8 - 2  # Seconds from 2027-01-01, which is epoch 54.
def packet(n):
    serial = b"" if "CONTROL" in os.environ else struct.pack("<Q", n)
    return serial + struct.pack("<8I", FIRST + n // RATE, 54 << 24 | n % RATE, (32 + BYTES) // 8, 1 << 31 | 7 << 26 | 1, 0, 0, 0, 0) + b"\x85" * BYTES
with Lab() as c:
    night = capture(c.root / "night.pcap", [(n / RATE, 7148, packet(n)) for n in range(8 * RATE)]); c.run()
    done = c("receive", "dish", "--pcap", night, "--start", f"2027-01-01T00:{FIRST // 60:02}:{FIRST % 60:02}", "--sample-rate", RATE * BYTES // 2)
    log = ok(c("read", "--feed", "dish"), "read")
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(FLAG)} of {len(log)} bytes are flags")
    sys.exit(int(log != b"\x05" * 8 * RATE * BYTES))
