#!/usr/bin/env python3
"""A wrong answer, which the fix of 786 causes. O9, and docs/digitisers.md: a packet that "is further ahead than the digitiser can be" is `early`.

A capture's clock is 0.9 s ahead of its packets, all night. With no outage, 100 packets have a stamp that is a second too late. They are logged a second from their place, and the true packets of that second are lost.
  tai  The clock is 37 s ahead, as that of a network card that keeps TAI, and the stamps are 18 s too late for 12 s.
With CONTROL=1 the capture's clock is right, and just those packets are flagged.

Cause: a capture now has an origin (PacketFlags::make_receiver), so Sequencer::is_on_time vouches for any jump that stays behind the capture's own clock."""
# Bug: 952
# Cases: tai
import sys
sys.dont_write_bytecode = True
from support.lab import *

def capture(path, packets):
    """Of (seconds, port, payload), all from one host."""
    def record(seconds, port, payload):
        udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(record(*each) for each in sorted(packets, key=lambda each: each[0]))); return path

RATE, CONTROL = 500, "CONTROL" in os.environ
OPTIONS = ["--start", START, "--sample-rate", RATE * F // 2]
def packet(n, station=1, delay=0): return n / RATE + delay, 7148, vdif(n, RATE, bytes([station]) * (F - 1) + b"\x09", station=station)
UTC = 1803870000 - 1000  # START, less what capture() adds.
AHEAD, JUMP, WRONG, TOTAL = (37, 18, range(2000, 8000), 25000) if "tai" in sys.argv else (.9, 1, range(2000, 2100), 5000)
with Lab() as c:
    night = capture(c.root / "night.pcap", [(UTC + n / RATE + AHEAD * (not CONTROL), 7148, vdif(n + JUMP * RATE * (n in WRONG), RATE, bytes([1 + (n in WRONG)]) * F)) for n in range(TOTAL)]); c.run()
    done = c("receive", "dish", "--pcap", night, *OPTIONS); log = ok(c("read", "--feed", "dish"), "read")[::F]
    print(f"receive exits {done.returncode}; {log.count(2)} rounds have samples of another time, and {TOTAL - len(WRONG) - log.count(1)} true packets are lost")
    sys.exit(int(2 in log or log.count(1) != TOTAL - len(WRONG)))
