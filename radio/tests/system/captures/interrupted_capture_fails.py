#!/usr/bin/env python3
"""A false success, which the fix of 923 misses: "with a capture it exits 1, and names the next round, unless all has been logged or the run has all its rounds".

`receive --pcap` gets SIGTERM part of the way through. It exits 0 with most of the capture unread, so `receive --pcap f && rm f` loses it. With `undisturbed` all is logged.

Cause: is_all_logged (radio/cli/receive.cpp) goes by Intake::ended, which a signal sets too."""
# Bug: 989
# Cases: undisturbed
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL = 100, 120000
def record(n):
    payload = vdif(n, RATE, b"\x05" * F); udp = struct.pack(">4H", 5000, 7148, 8 + len(payload), 0) + payload
    packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
    return struct.pack("<4I", 1000 + n // RATE, n % RATE * 10000, len(packet), len(packet)) + packet
with Lab() as c:
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    receiver = c.start("r", [T, "receive", *c.at, "dish", "--station", 1, "--sender", "0.0.0.0", "--pcap", "/dev/stdin", "--start", START, "--sample-rate", RATE * F // 2], stdin=sp.PIPE)
    with contextlib.suppress(OSError):
        receiver.stdin.write(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for n in range(0, TOTAL, 5000):
            if n == 20000 and "undisturbed" not in sys.argv: receiver.terminate()
            receiver.stdin.write(b"".join(map(record, range(n, n + 5000)))); time.sleep(.2)
    with contextlib.suppress(OSError): receiver.stdin.close()
    until(lambda: receiver.poll() is not None, 60); logged = len(ok(c("read", "--feed", "dish"), "read")) // F
    print(f"receive exits {receiver.poll()}, and last said {(c.root / 'r.log').read_text().splitlines()[-1:]}; {logged} of {TOTAL} rounds are logged")
    sys.exit(int(receiver.poll() == 0 and logged < TOTAL))
