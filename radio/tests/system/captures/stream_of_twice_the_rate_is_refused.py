#!/usr/bin/python3
"""A digitiser samples twice as fast as the feed is said to. `feed --vdif` refuses that within a second. `receive` must
not go on logging the first half of each second as if it were the whole. With --control the rate is the right one."""
# Bug: 1623
# Cases: live
import socket
import sys
import time

from radio_support.packets import pcap
from support.lab import F, START, Lab, T, need, ok, until, vdif

RATE, COUNT = 1000, 5000
PACKETS = [vdif(number, RATE, b"\x05" * F) for number in range(COUNT)]

with Lab() as c:
    c.run()
    rate = RATE if "--control" in sys.argv else RATE // 2
    command = [T, "receive", *c.at, "dish", "--station", 1, "--start", START, "--sample-rate", rate * F // 2]
    if "live" in sys.argv:
        receiver = c.start("receive", [*command, "--listen", "127.0.0.1:7148"])
        need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "the receiver did not start")
        with socket.socket(type=socket.SOCK_DGRAM) as digitiser:
            for packet in PACKETS:
                digitiser.sendto(packet, ("127.0.0.1", 7148))
                time.sleep(1 / RATE)
        receiver.terminate()
    else:
        (c.root / "night.pcap").write_bytes(pcap((7148, packet) for packet in PACKETS))
        receiver = c.start("receive", [*command, "--pcap", c.root / "night.pcap"])
    code = receiver.wait(60)
    logged = ok(c("read", "--feed", "dish")).count(5) // F
    print(f"exit {code}; {logged} of {COUNT} packets are logged, as {logged / rate} s")
    sys.exit(int(logged != COUNT and (logged > rate or (code == 0 and "live" not in sys.argv))))
