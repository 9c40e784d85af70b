#!/usr/bin/env python3
"""A wrong answer, which the fix of 782 misses. O9, and docs/digitisers.md: "A receiver takes the stream that it is told to".

A SPEAD stream is whole, and is being logged. A second one, with that digitiser's number and other samples, begins on another port, 0.06 s ahead of the first. The two are heard together all the time.
Yet about a hundred of its heaps are logged in the place of the first's, which are counted as stale. With CONTROL=1 it is 0.02 s ahead, and none is."""
# Bug: 948
import sys
sys.dont_write_bytecode = True
from support.lab import *

def capture(path, packets):
    """Of (seconds, port, payload), all from one host."""
    def record(seconds, port, payload):
        udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(record(*each) for each in sorted(packets, key=lambda each: each[0]))); return path

RATE, CONTROL = 500, "CONTROL" in os.environ
def heap(n, value):
    payload = (sum(4 * value << 10 * i for i in range(1, 4)) | 36).to_bytes(5, "big") * (F // 4)
    items = [(1, 1, n + 2), (1, 2, len(payload)), (1, 3, 0), (1, 4, len(payload)), (1, 0x1600, n * F), (1, 0x3101, 0), (1, 0x3102, 0), (0, 0x3300, 0)]
    return struct.pack(">4BHH", 0x53, 4, 2, 6, 0, len(items)) + b"".join(struct.pack(">Q", mode << 63 | id << 48 | v) for mode, id, v in items) + payload
with Lab() as c:
    night = capture(c.root / "night.pcap", [(n / RATE + (.02 if CONTROL else .06), 7148, heap(n, 1)) for n in range(5000)] + [(n / RATE, 7149, heap(n, 2)) for n in range(1000, 5000)]); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148", "receive", "dish", "--pcap", night, "--format", "spead", "--first-sample", 0, "--sample-rate", RATE * F); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}; {log.count(1)} rounds are of the first stream, {log.count(2)} of the other, {log.count(FLAG)} flags")
    sys.exit(int(log != b"\1" * 5000))
