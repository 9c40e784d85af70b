#!/usr/bin/env python3
"""A loss. O9, docs/digitisers.md: "Time stamps decide the rounds", and `receive` logs each packet's samples in the round of its stamp.

A capture has 6,000 packets, in order, with none missing. The clock of the host that made it was set back by a second after the first 1,000, as by NTP or a leap second.
`receive --pcap` leaves out all that follow as early, and exits 0. With `until` it logs flags in their place, for good. With STEP=0 all are logged.

Cause: Capture::next (radio/cli/capture.cpp) gives the file's times as they are, though the Sequencer needs times that never go back, as UdpListener::read makes them.
It drops the first packet after the step as a stray, and then takes the rest for a jump."""
# Bug: 922
# Cases: until
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL, STEP = 100, 6000, float(os.environ.get("STEP", 1))
def record(n):
    payload = vdif(n, RATE, b"\x05" * F); udp = struct.pack(">4H", 5000, 7148, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + n / RATE - STEP * (n >= 1000))), 10**6), len(packet), len(packet)) + packet
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(map(record, range(TOTAL)))); c.run()
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2, *["--until", TOTAL] * ("until" in sys.argv))
    log = ok(c("read", "--feed", "dish"), "read")
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {len(log) // F} of {TOTAL} rounds are logged, {log.count(FLAG) // F} of them flags")
    sys.exit(int(log != b"\x05" * F * TOTAL))
