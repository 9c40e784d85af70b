#!/usr/bin/env python3
"""A loss. O9, docs/digitisers.md: "Time stamps decide the rounds"; bugs 508 and 602 again, for a capture.

A capture has a true stream with right stamps, and its own times are in UTC. The packets first come over a path that takes 0.6 s. That fails for two seconds, and
then they come over one that takes 0.05 s. `receive --pcap` leaves out all that follow as early, and exits 0. With `until` it logs flags in their place, for good.
With CONTROL=1 both paths take 0.6 s, and all are logged.

Cause: the stream is 0.55 s ahead of where it was, which Sequencer::has_jumped takes for a jump. A live receiver is saved by UTC (is_on_time), but receive.cpp sets
no origin for a capture, though that has the UTC of each packet's arrival. Nor does report_end make anything of a capture that was mostly left out."""
# Bug: 786
# Cases: until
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

RATE, TOTAL, OUTAGE = 2000, 40000, range(4000, 8000)
UTC = 1803870000 - 1000  # START, less what capture() adds.
def path(n): return .6 if n < OUTAGE[0] or "CONTROL" in os.environ else .05
with Lab() as c:
    night = capture(c.root / "night.pcap", [(UTC + n / RATE + path(n), 7148, vdif(n, RATE, b"\x05" * F)) for n in range(TOTAL) if n not in OUTAGE]); c.run()
    done = c("receive", "dish", "--pcap", night, "--start", START, "--sample-rate", RATE * F // 2, *["--until", TOTAL] * ("until" in sys.argv))
    log = ok(c("read", "--feed", "dish"), "read"); logged = log.count(b"\x05") // F
    print(f"receive exits {done.returncode}: {done.stderr.decode().strip()}; {logged} of {TOTAL - len(OUTAGE)} packets are logged, and {log.count(FLAG) // F} rounds of flags")
    sys.exit(int(logged != TOTAL - len(OUTAGE)))
