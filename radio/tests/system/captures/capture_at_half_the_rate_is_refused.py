#!/usr/bin/python3
"""A capture whose seconds have half the samples that they should is refused before any of it is logged."""
# Bug: 1472
from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, vdif

RATE = 500
with Lab() as c:
    c.run()
    file = c.root / "night.pcap"
    file.write_bytes(pcap((7148, vdif(n, RATE, b"\x05" * F)) for n in range(8 * RATE)))
    for stream in ((), ("--station", 1, "--sender", "10.0.0.1", "--to", "10.0.0.2:7148")):
        done = c("receive", "dish", "--pcap", file, "--start", START, "--sample-rate", RATE * F, *stream)
        print(done.stderr.decode())
        assert done.returncode == 2 and b"does not fit" in done.stderr
        assert ok(c("read", "--feed", "dish")) == b""
    ok(c("receive", "dish", "--pcap", file, "--start", START, "--sample-rate", RATE * F // 2, *stream))
    assert ok(c("read", "--feed", "dish")) == b"\x05" * F * 8 * RATE
