#!/usr/bin/env python3
"""A loss, which the fix of 922 causes. O9, docs/digitisers.md: a packet is `missing` only if it "never came, or came more than --patience (0.05 s) after its followers".

A capture was made on two interfaces, and its writer took 100 ms from each in turn, as such programs do. No clock was set. The feed's stream is all on one, none of it is missing, and now and
then a packet is overtaken by the next, by 1 ms. `receive --pcap --port` logs flags for some of those, for good, and exits 0. With `alone` the other interface is left out, and all are logged.

Cause: Capture::next (radio/cli/capture.cpp) takes each turn to the other interface for a clock that was set back, whatever port the packet is for. So the stream's time leaps 100 ms at each turn."""
# Bug: 982
# Cases: alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL, TURN, chance = 1000, 20000, 100, random.Random(1)
def record(slot, n, port):
    payload = vdif(n, RATE, b"\x05" * F); udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, port - 7147, 239, 10, 0, port - 7147) + udp
    return struct.pack("<4I", 1000 + slot // RATE, slot % RATE * 1000, len(packet), len(packet)) + packet
order = list(range(TOTAL))
for n in range(11, TOTAL - 10, 2):
    if chance.random() < .1: order[n], order[n + 1] = order[n + 1], order[n]
records = []
for first in range(0, TOTAL, TURN):
    records += [record(slot, order[slot], 7148) for slot in range(first, first + TURN)]
    if "alone" not in sys.argv: records += [record(slot, slot, 7149) for slot in range(first, first + TURN)]
with Lab() as c:
    (c.root / "night.pcap").write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)); c.run()
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--port", 7148, "--start", START, "--sample-rate", RATE * F // 2); log = ok(c("read", "--feed", "dish"), "read")
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip().splitlines()[-1:]}; {len(log) // F} of {TOTAL} rounds are logged, {log.count(FLAG) // F} of them flags")
    sys.exit(int(log != b"\x05" * F * TOTAL))
