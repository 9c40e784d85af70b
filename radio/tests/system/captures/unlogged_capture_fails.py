#!/usr/bin/env python3
"""A wrong exit code. F2 and F5, and docs/digitisers.md, by which `receive` exits 1 if it leaves part of a capture unlogged; like bugs 603, 923 and 989.

`receive --pcap` exits 0 for a capture of which the feed has not one sample, so whoever trusts that deletes the only copy.
  (default) The files of one night are given in the shell's order, in which night10 comes before night2. The gap is flagged, and then night2 exits 0.
  night     The capture is that of the night before, and wholly before round 0. On an empty feed that is exit 2.
With CONTROL=1 the files are given in order, or the feed is empty.

Cause: Intake::report_end (radio/cli/intake.cpp) takes any packet `before` the feed's end, with any round in the feed, for "all is logged"."""
# Bug: 787
# Cases: night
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

RATE, EACH, CONTROL = 500, 1000, "CONTROL" in os.environ
with Lab() as c:
    c.run()
    def give(part, first):
        file = capture(c.root / f"night{part}.pcap", [(n / RATE, 7148, vdif(first + n, RATE, bytes([part]) * F)) for n in range(EACH)])
        return c("receive", "dish", "--pcap", file, "--start", START, "--sample-rate", RATE * F // 2)
    if "night" in sys.argv:
        if not CONTROL: ok(give(1, 0), "receive")
        done = give(2, -86400 * RATE)
    else:
        ok(give(1, 0), "receive")
        if not CONTROL: ok(give(10, 9 * EACH), "receive")
        done = give(2, EACH)
    logged = ok(c("read", "--feed", "dish"), "read").count(b"\2") // F
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; the feed has {logged} of its {EACH} packets")
    sys.exit(int(done.returncode == 0 and logged != EACH))
