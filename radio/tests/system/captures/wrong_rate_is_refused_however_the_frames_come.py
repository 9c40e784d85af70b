#!/usr/bin/python3
"""docs/digitisers.md: packets of another rate are malformed, and exit code 0 means that the feed has all of a capture.

A stream of half the feed's rate, or `twice` it, is dealt out over two addresses. In `invalid` it has one address, and
each second's first frame is invalid.
It must be refused within three seconds. With --control it is a plain stream of half the rate."""
# Bug: 1926
# Cases: twice, invalid
import sys

from radio_support.packets import pcap
from support.lab import F, START, Lab, ok, said, vdif

case = "plain" if "--control" in sys.argv else (sys.argv[1:] or ["half"])[0]
rate, feeds_rate = {"twice": (200, 100)}.get(case, (100, 200))
ports = [7148, 7149] if case in ("half", "twice") else [7148]
PACKETS = [vdif(n, rate, b"\x05" * F, invalid=case == "invalid" and n % rate == 0) for n in range(20 * rate)]

with Lab() as c:
    c.run()
    (c.root / "night.pcap").write_bytes(pcap((ports[n % len(ports)], packet) for n, packet in enumerate(PACKETS)))
    done = c("receive", "dish", "--pcap", c.root / "night.pcap", "--station", 1, "--start", START,
             "--sample-rate", feeds_rate * F // 2, "--to", ",".join(f"10.0.0.2:{port}" for port in ports))
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {done.returncode}: {said(done)}\n{logged} frames of the wrong rate are logged")
    sys.exit(int(done.returncode == 0 or logged > 3 * feeds_rate))
