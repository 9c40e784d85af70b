#!/usr/bin/env python3
"""A wrong exit code, which the fix of 787 misses. docs/digitisers.md: `receive` exits 1 "if a capture adds nothing, and the feed has flags for its first or last samples".

The two files of a night are given in order, by one command with `--until 2000`. The first flags all up to there. The second adds nothing, the feed has flags for all of it, and it exits 0.
With CONTROL=1 the second is given without `--until`, and exits 1.

Cause: with the feed at `--until`, Sequencer::done() holds at once. So Intake::read_capture reads no packet, and there is nothing for check_repeats to look up."""
# Bug: 949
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
    def give(first, *more): return c("receive", "dish", "--pcap", capture(c.root / f"{first}.pcap", map(packet, range(first, first + 1000))), *OPTIONS, *more)
    c.run(); ok(give(0, "--until", 2000), "receive"); done = give(1000, *["--until", 2000] * (not CONTROL))
    logged = ok(c("read", "--feed", "dish"), "read")[::F][1000:].count(1)
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; the feed has {logged} of its 1000 packets")
    sys.exit(int(done.returncode == 0 and logged != 1000))
