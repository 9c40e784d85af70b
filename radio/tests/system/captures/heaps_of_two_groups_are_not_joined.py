#!/usr/bin/env python3
"""A wrong answer. O9: `receive` logs each packet's samples in the round of its time stamp, or flags.

A digitiser sends each polarisation to a multicast group of its own, on one port, in heaps of two packets, and each stream counts its own heaps. A capture has both,
and `receive --pcap --polarisation 0` takes one. Where the second stream's packet overtakes the first's, or one of the first's is lost, half a heap of the other polarisation is logged
as this one's samples, with nothing flagged. With PORTS=2 the groups have different ports, and all is right.

Cause: HeapAssembler::take (radio/packets/spead.cpp) knows a heap by sender, port, counter and size. The group is not in a Datagram."""
# Bug: 728
import sys
sys.dont_write_bytecode = True
from support.lab import *

HEAPS, SAMPLES, PORTS = 200, F, int(os.environ.get("PORTS", 1))  # A heap is a round.
def packet(heap, polarisation, half):
    code = 4 * (10, 100)[polarisation]; payload = (code << 30 | code << 20 | code << 10 | code).to_bytes(5, "big") * (SAMPLES // 8)
    items = [(1, heap + 1), (2, 2 * len(payload)), (3, half * len(payload)), (4, len(payload))]
    if half == 0: items += [(0x1600, heap * SAMPLES), (0x3101, polarisation), (0x3102, 0), (0x3300, 0)]
    spead = struct.pack(">6sH", b"\x53\x04\x02\x06\0\0", len(items)) + b"".join(struct.pack(">Q", (id != 0x3300) << 63 | id << 48 | value) for id, value in items) + payload
    udp = struct.pack(">4H", 7000, 7148 + polarisation % PORTS, 8 + len(spead), 0) + spead
    ip = struct.pack(">BBHHHBBH4B4B", 0x45, 0, 20 + len(udp), 0, 0, 1, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1 + polarisation) + udp
    return struct.pack("<4I", 1800000000, heap * 1000, len(ip), len(ip)) + ip

with Lab() as c:
    orders = {50: [(0, 0), (1, 0), (1, 1), (0, 1)], 100: [(0, 0), (1, 0), (1, 1)]}
    packets = (packet(heap, *each) for heap in range(HEAPS) for each in orders.get(heap, [(0, 0), (0, 1), (1, 0), (1, 1)]))
    (c.root / "pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + b"".join(packets)); c.run()
    done = c("receive", "dish", "--pcap", c.root / "pcap", "--format", "spead", "--polarisation", 0, "--first-sample", 0, "--sample-rate", 1000 * SAMPLES)
    ok(done, "receive"); log = ok(c("read", "--feed", "dish")); need(len(log) == HEAPS * F, "the feed is short")
    wrong = [n for n in range(HEAPS) if 100 in log[n * F:(n + 1) * F]]
    print(f"{done.stderr.decode().splitlines()[-1]}\nrounds with samples of the other polarisation: {wrong}; flagged bytes: {log.count(FLAG)}")
    sys.exit(int(bool(wrong)))
