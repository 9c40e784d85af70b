#!/usr/bin/env python3
"""A wrong answer, which the fix of 778 misses. O9, and docs/digitisers.md: "A receiver takes the stream that it is told to".

A capture has two stations, and the first run rightly keeps to station 1. The same command is given again, hears both among the rounds that are logged, logs station 2, and exits 0.
  (default) The first run ended at `--until`. Station 2 comes over a path that is 0.1 s shorter. With CONTROL=1 the paths are alike.
  again     The first run logged all, and station 2 goes on a little longer than station 1. With CONTROL=1 they end together."""
# Bug: 946
# Cases: again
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
with Lab() as c:
    if "again" in sys.argv: packets, first = [packet(n) for n in range(1000)] + [packet(n, 2, .001) for n in range(300, 1000 if CONTROL else 1100)], []
    else: packets, first = [packet(n, 1, 0 if CONTROL else .1) for n in range(3000)] + [packet(n, 2, .001) for n in range(300, 3000)], ["--until", 1000]
    command = ["receive", "dish", "--pcap", capture(c.root / "night.pcap", packets), *OPTIONS]; c.run()
    ok(log_capture(c, "--station 1", *command, *first), "receive"); done = log_capture(c, "--station 1", *command); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}; the feed has {log.count(1)} rounds of station 1 and {log.count(2)} of station 2")
    sys.exit(int(log != b"\1" * (1000 if "again" in sys.argv else 3000)))
