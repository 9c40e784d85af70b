#!/usr/bin/python3
"""Exit code 0 tells the user that a capture can be deleted. For its last third the digitiser falls back to its second
path, which has another address and a smaller MTU. Those packets must be logged, or `receive` must fail. In `turned` it
is the destination that changes. With --control the addresses stay."""
# Bug: 1690
# Cases: turned
import struct
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

RATE, COUNT, CUT = 500, 1500, 160
MORE_FRAGMENTS, SENDER, DESTINATION = 0x2000, 29, 33


def records(number):
    record = pcap([(7148, vdif(number, RATE, b"\x05" * F))])[24:]
    if number < 1000:
        yield record
        return
    headers, datagram = bytearray(record[16:50]), record[50:]
    if "--control" not in sys.argv:
        headers[DESTINATION if "turned" in sys.argv else SENDER] = 3
    for place, part in (MORE_FRAGMENTS, datagram[:CUT]), (CUT // 8, datagram[CUT:]):
        struct.pack_into(">3H", headers, 16, 20 + len(part), number, place)
        yield record[:8] + struct.pack("<2I", *[len(headers + part)] * 2) + headers + part


with Lab() as c:
    c.run()
    (c.root / "night.pcap").write_bytes(pcap([]) + b"".join(each for n in range(COUNT) for each in records(n)))
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--start", START, "--sample-rate", RATE * F // 2,
             "--sender", "10.0.0.1,10.0.0.3", "--to", "10.0.0.2:7148,10.0.0.3:7148")
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}; {logged} of {COUNT} packets are logged;", said(done))
    sys.exit(int(done.returncode == 0 and logged != COUNT))
