#!/usr/bin/env python3
"""A loss and a wrong answer, which the fix of 778 causes. O9; docs/digitisers.md: "A receiver takes the stream that it is told to"; bug 781: no flags may take the place of a beginning that was refused.

A night's first file is logged. The second follows on exactly, and has every packet of the antenna. But another station is heard just after its beginning.
  (default) For three packets. A second of the antenna is flagged.
  longer    For two seconds. Eight are flagged.
  outlasts  For longer than the antenna. All of that is flagged, and then the other station is logged.
Each exits 0. With CONTROL=1 the other station begins 0.2 s later, and all is right."""
# Bug: 945
# Cases: longer, outlasts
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
OPTIONS = ["--start", START, "--sample-rate", RATE * F // 2]
def packet(n, station=1, delay=0): return n / RATE + delay, 7148, vdif(n, RATE, bytes([station]) * (F - 1) + b"\x09", station=station)
OWN, OTHER = (1000, 5000) if "outlasts" in sys.argv else (6000, 1000) if "longer" in sys.argv else (5000, 3)
with Lab() as c:
    c.run(); ok(c("receive", "dish", "--pcap", capture(c.root / "1.pcap", map(packet, range(1000))), *OPTIONS), "receive")
    second = [packet(1000 + n) for n in range(OWN)] + [packet(1005 + 100 * CONTROL + n, 2, .001) for n in range(OTHER)]
    done = log_capture(c, "--station 1", "receive", "dish", "--pcap", capture(c.root / "2.pcap", second), *OPTIONS); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}; the feed has {log.count(1)} of the antenna's {1000 + OWN} rounds, {log.count(FLAG)} of flags, and {log.count(2)} of the other station")
    sys.exit(int(2 in log or FLAG in log or len(log) != 1000 + OWN))
