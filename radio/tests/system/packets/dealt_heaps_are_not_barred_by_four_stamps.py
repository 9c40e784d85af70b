#!/usr/bin/env python3
"""A loss, which the fix of 782 causes. O9; the journal on 782: "one digitiser's heaps may be dealt out to several" addresses.

One SPEAD stream is dealt out to two ports in turn. Four heaps, thousands apart, have the stamp of the heap before. From the fourth on, every heap to the second port is flagged, and `receive` exits 0.
With CONTROL=1 all go to one port, and only those four are flagged."""
# Bug: 947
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
TOTAL, WRONG = 20000, (1001, 4001, 7001, 10001)
with Lab() as c:
    night = capture(c.root / "night.pcap", [(n / RATE, 7148 + n % 2 * (not CONTROL), heap(n - (n in WRONG), 1 + n % 100)) for n in range(TOTAL)]); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148,239.10.0.1:7149" * (not CONTROL), "receive", "dish", "--pcap", night, "--format", "spead", "--first-sample", 0, "--sample-rate", RATE * F); log = ok(c("read", "--feed", "dish"), "read")[::F]
    lost = TOTAL - sum(value == 1 + n % 100 for n, value in enumerate(log))
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {lost} of {TOTAL} heaps are not in the feed")
    sys.exit(int(lost > 2 * len(WRONG)))
