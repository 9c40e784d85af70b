#!/usr/bin/env python3
"""A wrong answer. O9, and docs/digitisers.md: "A receiver takes the stream that it is told to"; bug 918 again, for SPEAD.

One host sends two SPEAD streams with one digitiser's number and other samples to two ports, as two of `tidelock digitise --format spead` do. A capture has both, and
1 in 50 of the first's packets is lost. `receive` puts the other stream's samples in their place, exits 0, and counts nothing as foreign or missing.
With CONTROL=1 the second has another digitiser's number, and the lost packets are flagged."""
# Bug: 782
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

RATE, TOTAL = 500, 2000
def heap(n, value, digitiser):
    payload = (sum(4 * value << 10 * i for i in range(1, 4)) | 36).to_bytes(5, "big") * (F // 4)
    items = [(1, 1, n + 2), (1, 2, len(payload)), (1, 3, 0), (1, 4, len(payload)), (1, 0x1600, n * F), (1, 0x3101, digitiser), (1, 0x3102, 0), (0, 0x3300, 0)]
    return struct.pack(">4BHH", 0x53, 4, 2, 6, 0, len(items)) + b"".join(struct.pack(">Q", mode << 63 | id << 48 | v) for mode, id, v in items) + payload
with Lab() as c:
    night = capture(c.root / "night.pcap", [(n / RATE, 7148 + stream, heap(n, stream, 2 * (stream == 2 and "CONTROL" in os.environ)))
                                           for n in range(TOTAL) for stream in (1, 2) if stream == 2 or n % 50 != 25]); c.run()
    done = log_capture(c, "--to 239.10.0.1:7149", "receive", "dish", "--pcap", night, "--format", "spead", "--first-sample", 0, "--sample-rate", RATE * F, "--until", TOTAL)
    firsts = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {firsts.count(1)} rounds are of one stream, {firsts.count(2)} of the other, {firsts.count(FLAG)} flags")
    sys.exit(int(firsts != bytes(128 if n % 50 == 25 else 1 for n in range(TOTAL))))
