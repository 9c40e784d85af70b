#!/usr/bin/env python3
"""A loss, which the fix of 982 brings back from 922. O9, docs/digitisers.md: "Time stamps decide the rounds", and `receive` logs each packet's samples in the round of its stamp.

A capture has one stream with nothing missing. Its host's clock is set back by 5 s, and 10 s later the stream is turned to another address, as in 987. All that follows is left out as early,
with exit 0. With `steady` the clock is not set, and with `unturned` the address stays: all is logged."""
# Bug: 932
# Cases: steady, unturned
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 3000
def record(seconds, n, value, station=1, group=1):
    frame = bytearray(vdif(n, RATE, bytes([value]) * (F - 1) + b"\x07")); frame[12] = station; udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, station, 239, 10, 0, group) + udp
    return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
records = [record(n / RATE - 5 * (n >= 500 and "steady" not in sys.argv), n, 1, group=group) for n in range(TOTAL)
           for group in ([1] if n < 1490 or "unturned" in sys.argv else [1, 2] if n < 1500 else [2])]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = log_capture(c, "--to 239.10.0.1:7148,239.10.0.2:7148" * ("unturned" not in sys.argv), "receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {log.count(1)} rounds are of the first stream, {log.count(2)} of another, and {log.count(FLAG)} flags")
    sys.exit(int(log.count(1) != TOTAL))
