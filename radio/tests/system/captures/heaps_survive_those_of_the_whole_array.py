#!/usr/bin/python3
"""A loss. docs/digitisers.md: SPEAD heaps may have "one packet or several", the packets of other stations "are counted
as `foreign`, and dropped", and a `missing` packet is one that never came.

A capture has every packet of 512 digitisers, whose heaps of four packets are under way at once. `receive --station`
logs 8 of that station's 40 heaps, counts none as missing, and exits 0. With --control the capture has 200 digitisers.
"""
# Bug: 1424
import random
import struct
import sys

from support.lab import Lab, ok, said

DIGITISERS, HEAPS, SAMPLES, PART = 200 if "--control" in sys.argv else 512, 40, 4096, 1280
PAYLOAD = (20 << 30 | 20 << 20 | 20 << 10 | 20).to_bytes(5, "big") * (SAMPLES // 4)


def record(time, digitiser, heap, part):
    items = [(1, 1, heap + 1), (1, 2, len(PAYLOAD)), (1, 3, part * PART), (1, 4, PART),
             (1, 0x1600, heap * SAMPLES), (1, 0x3101, 2 * digitiser), (1, 0x3102, 0), (0, 0x3300, 0)]
    packet = struct.pack(">4BHH", 0x53, 4, 2, 6, 0, len(items))
    packet += b"".join(struct.pack(">Q", mode << 63 | id << 48 | value) for mode, id, value in items) + PAYLOAD[:PART]
    host = divmod(digitiser, 256)
    frame = bytes(12) + struct.pack(">HBxH4xBB2x8B4H", 0x800, 0x45, 28 + len(packet), 64, 17, 10, 0, *host,
                                    239, 10, *host, 5000, 7148, 8 + len(packet), 0) + packet
    return struct.pack("<4I", 1_800_000_000, int(50 * time), len(frame), len(frame)) + frame


with Lab() as c:
    chance = random.Random(1)
    packets = sorted((heap + late + .135 * part, digitiser, heap, part) for heap in range(HEAPS)
                     for digitiser in range(DIGITISERS) for late in [.9 * chance.random()] for part in range(4))
    capture = c.root / "array.pcap"
    capture.write_bytes(struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 1 << 18, 1) + b"".join(record(*p) for p in packets))
    c.cluster(3)
    ok(c("submit", c.graph), "submit")
    done = c("receive", "dish", "--pcap", capture, "--format", "spead", "--station", 14, "--first-sample", 0,
             "--sample-rate", 81_920_000)
    logged = ok(c("read", "--feed", "dish"), "read").count(5) // SAMPLES
    print(f"{logged} of {HEAPS} heaps are in the feed; receive exits {done.returncode}: {said(done)}")
    sys.exit(int(logged < HEAPS))
