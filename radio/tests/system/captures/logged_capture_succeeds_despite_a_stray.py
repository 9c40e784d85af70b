#!/usr/bin/env python3
"""A wrong exit code, which the fix of 787 causes, and by which that of 779 misses. docs/digitisers.md: "It goes on from the feed's last round", and "No packet ends a receiver".

A capture has one packet with a stamp from the future. It is logged, with exit 0. Given again it is exit 2, "has no samples for this feed", though all of them are in it.
With `until` the second command has `--until 1500`, and flags nothing. With CONTROL=1 there is no such packet.

Cause: Sequencer::has_only_repeats() counts the stray among `later_`."""
# Bug: 951
# Cases: until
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
    night = capture(c.root / "night.pcap", [*map(packet, range(1000)), *[(1, *packet(900000)[1:])] * (not CONTROL)]); c.run()
    command = ["receive", "dish", "--pcap", night, *OPTIONS]; ok(c(*command), "receive")
    done = c(*command, *["--until", 1500] * ("until" in sys.argv)); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; the feed has {len(log)} rounds")
    sys.exit(int(done.returncode != 0 or log != b"\1" * 1000 + FLAG * 500 * ("until" in sys.argv)))
