#!/usr/bin/env python3
"""A loss. O9, and docs/digitisers.md: `--max-gap` is "the most that is flagged before the first packet".

A whole capture of half an hour, in order, begins 61.5 s after round 0: a little more than `--max-gap`. It is neither refused nor logged. Its first 15 minutes are
left out as early, then the same stamps are believed, and flags are logged for good in the place of all that was left out. `receive` exits 0.
With BEGIN=59 all is logged, and with BEGIN=70 it is exit 2 with nothing logged, so that it can be given again with a larger `--max-gap`. The longer the capture,
the wider the window: 3.6 s for each hour."""
# Bug: 781
import sys
sys.dont_write_bytecode = True
from support.lab import *

def capture(path, packets):
    """Of (seconds, port, payload), all from one host."""
    def record(seconds, port, payload):
        udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(record(*each) for each in packets)); return path

RATE, SECONDS_LONG = 250, 1800
FIRST = round(float(os.environ.get("BEGIN", 61.5)) * RATE); TOTAL = SECONDS_LONG * RATE
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", "frame = 1000")); samples = b"\x05" * 8
    night = capture(c.root / "night.pcap", ((n / RATE, 7148, vdif(FIRST + n, RATE, samples)) for n in range(TOTAL))); c.run()
    done = c("receive", "dish", "--pcap", night, "--start", START, "--sample-rate", RATE * len(samples) // 2, timeout=200)
    log = ok(c("read", "--feed", "dish"), "read"); spoiled = log[FIRST * len(samples):(FIRST + TOTAL) * len(samples)].count(FLAG) // len(samples)
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip().splitlines()[-1]}; flags stand for {spoiled / RATE:.0f} s that the capture has")
    sys.exit(int(spoiled > 0 or done.returncode == 0 and log.count(b"\x05") != TOTAL * len(samples)))
