#!/usr/bin/env python3
"""A wrong exit code, and a run that never ends. docs/correlator.md: "`--until R` flags whatever the recording lacks up to round `R`, which lets its last integration out";
docs/digitisers.md: "It goes on from the feed's last round".

A capture of 1,000 rounds is logged. The same command is then given with `--until 1500`, as when the last integration has not come out, or when the first
was killed among its flags. It exits 0, and flags nothing: the feed stays at 1,000. With CONTROL=1 the first is left out, and the feed gets to 1,500.

Cause: Intake::read_capture (radio/cli/intake.cpp) flags up to `until` only if this process has taken a packet, and report_end takes packets `before` for success."""
# Bug: 779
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

RATE, TOTAL, UNTIL = 500, 1000, 1500
with Lab() as c:
    night = capture(c.root / "night.pcap", [(n / RATE, 7148, vdif(n, RATE, b"\x05" * F)) for n in range(TOTAL)]); c.run()
    command = ["receive", "dish", "--pcap", night, "--start", START, "--sample-rate", RATE * F // 2]
    if "CONTROL" not in os.environ: ok(c(*command), "receive")
    done = c(*command, "--until", UNTIL); log = ok(c("read", "--feed", "dish"), "read")
    print(f"receive --until {UNTIL} exits {done.returncode}: {done.stderr.decode().strip()}; the feed has {len(log) // F} rounds")
    sys.exit(int(log != b"\x05" * F * TOTAL + FLAG * F * (UNTIL - TOTAL)))
